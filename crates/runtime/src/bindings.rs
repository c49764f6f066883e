//! The wallet for Kotlin, Swift and Python, through UniFFI. Every call blocks until its answer.

mod types;

use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::thread::ThreadId;

use meshpay_base::{LinkId, LinkKind};
use meshpay_mesh::MIN_MTU_BYTES;
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::{ChannelId, InvoiceId, NodeKey, PaymentId, ReservationId};

use self::types::WalletError;
use crate::link::{LinkEvent, Radio, RadioDriver, RadioEvents};
use crate::model::*;
use crate::{Config, EmbeddedNode, Events, Home, Seed};

fn convert_key(key: Vec<u8>) -> Result<Seed, WalletError> {
    let key = zeroize::Zeroizing::new(key);
    let reject = |_| WalletError::reject(format!("key has {} bytes; expected 32", key.len()));
    key[..].try_into().map(Seed::new).map_err(reject)
}

/// Creates the directory of a new wallet, and returns its secret key, which is stored nowhere.
/// Without `ledger_key`, the wallet trusts the first ledger that answers.
#[uniffi::export(default(ledger_key = None))]
pub fn create_wallet(
    directory: String,
    ledger_key: Option<NodeKey>,
) -> Result<Vec<u8>, WalletError> {
    let channel_list = ChannelList { ledger_key, ..ChannelList::default() };
    Home::new(directory).create_without_key(&channel_list).map_err(WalletError::reject)?;
    Ok(rand::random::<[u8; 32]>().to_vec())
}

/// Creates the directory of a wallet whose key has been used before, with a copy of its
/// `channels.bin` of any age. Without one, the node needs the ledger or its channel peers.
#[uniffi::export(default(channel_list = None))]
pub fn restore_wallet(directory: String, channel_list: Option<Vec<u8>>) -> Result<(), WalletError> {
    let list = channel_list.map(|bytes| ChannelList::decode(&bytes)).transpose();
    let list =
        ChannelList { is_restored: true, ..list.map_err(WalletError::reject)?.unwrap_or_default() };
    Home::new(directory).create_without_key(&list).map_err(WalletError::reject)
}

/// Returns the 24 words that encode a secret key.
#[uniffi::export]
pub fn encode_recovery_phrase(key: Vec<u8>) -> Result<String, WalletError> {
    Ok(crate::encode_recovery_phrase(&*convert_key(key)?).to_string())
}

/// Returns the secret key that 24 words encode.
#[uniffi::export]
pub fn decode_recovery_phrase(phrase: String) -> Result<Vec<u8>, WalletError> {
    Ok(crate::decode_recovery_phrase(&phrase).map_err(WalletError::reject)?.to_vec())
}

/// Returns a random payment id. Store it before the first request to pay.
#[uniffi::export]
pub fn create_payment_id() -> PaymentId {
    PaymentId(rand::random())
}

/// A running node. Any thread may call it, except that a `Radio` may call only the link methods and `stop`.
#[derive(uniffi::Object)]
pub struct Wallet {
    node: RwLock<Option<EmbeddedNode>>,
    /// Held until the node has stopped. `node` is not, so that other calls fail without waiting.
    stop_lock: Mutex<()>,
    radio_events: Arc<RadioEvents>,
    node_thread: ThreadId,
}

/// A subscription to a node's events.
#[derive(uniffi::Object)]
pub struct EventStream(Mutex<Events>);

#[uniffi::export]
impl EventStream {
    /// Waits for the next event. Returns null once the subscription has ended: the node has stopped
    /// or booted again, or is 8,192 events ahead. Then subscribe again and read the history.
    pub fn wait_for_event(&self) -> Option<Event> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).wait_for_event()
    }
}

impl Wallet {
    fn access_node<T>(&self, access: impl FnOnce(&EmbeddedNode) -> T) -> Result<T, WalletError> {
        let node = self.node.read().unwrap_or_else(PoisonError::into_inner);
        let stopped = || ErrorBody::new(ErrorCode::Unavailable, "the node has stopped").into();
        node.as_ref().map(access).ok_or_else(stopped)
    }
}

#[uniffi::export]
impl Wallet {
    /// Starts the node in `directory`. `config` has the syntax and the keys of `config.toml`.
    /// Without `key`, the directory must be a home that `meshpay init` has created.
    #[uniffi::constructor(default(key = None, radio = None))]
    pub fn start(
        directory: String,
        config: String,
        key: Option<Vec<u8>>,
        radio: Option<Arc<dyn Radio>>,
    ) -> Result<Self, WalletError> {
        let config: Config = config.parse().map_err(WalletError::reject)?;
        let (seed, radio_events) =
            (key.map(convert_key).transpose()?, Arc::<RadioEvents>::default());
        let driver = radio.map(|radio| RadioDriver { radio, events: radio_events.clone() });
        let node = EmbeddedNode::start(Home::new(directory), config, seed, || driver)?;
        let (node_thread, node) = (node.get_thread_id(), RwLock::new(Some(node)));
        Ok(Self { node, stop_lock: Mutex::default(), radio_events, node_thread })
    }

    /// Stops the node, which is safe at any moment. Calls in progress fail as interrupted. On
    /// return the directory can be started again; the host must end its links itself. In a
    /// `Radio` callback it only begins the stop, for which a call from another thread can then wait.
    pub fn stop(&self) -> Result<(), WalletError> {
        // Another thread may hold the lock while it waits for this one.
        if std::thread::current().id() == self.node_thread {
            return self.access_node(|node| node.get_wallet().stop_node()).or(Ok(()));
        }
        let _guard = self.stop_lock.lock().unwrap_or_else(PoisonError::into_inner);
        let node = self.node.write().unwrap_or_else(PoisonError::into_inner).take();
        Ok(node.map_or(Ok(()), EmbeddedNode::stop)?)
    }

    /// Applies the keys of `config` that need no restart.
    pub fn reload_config(&self, config: String) -> Result<(), WalletError> {
        let config = config.parse().map_err(WalletError::reject)?;
        self.access_node(|node| node.get_wallet().reload_config(config))
    }

    /// Returns the Prometheus metrics, also while the node is stopped by a storage failure.
    pub fn get_metrics(&self) -> Result<String, WalletError> {
        let operation = async |wallet: crate::Wallet| Ok(wallet.encode_metrics().await);
        let wait_for_answer = self.access_node(|node| node.start_call(operation))?;
        Ok(wait_for_answer()?)
    }

    /// Renders an invoice, an address or a receipt as a QR code in an SVG document.
    pub fn render_qr_code(&self, request: TextRequest) -> Result<String, WalletError> {
        crate::qr::render_svg(&request.text).map_err(WalletError::reject)
    }

    /// Reads the QR codes in a camera frame, which has one byte of luminance per pixel, row by row.
    pub fn scan_frame(&self, width: usize, pixels: Vec<u8>) -> Result<Scan, WalletError> {
        Ok(crate::qr::scan_frame(width, &pixels)?)
    }

    /// Checks that the payee has signed a receipt. It also works after `stop`.
    pub fn verify_receipt(&self, request: ReceiptRequest) -> Result<ReceiptVerdict, WalletError> {
        Ok(request.verify_receipt()?)
    }

    /// Subscribes to every later event.
    pub fn subscribe_events(&self) -> Result<EventStream, WalletError> {
        self.access_node(|node| EventStream(Mutex::new(node.get_wallet().subscribe_events())))
    }

    /// Reports that a connection carries frames of up to `mtu_bytes`. The host chooses `link`.
    pub fn report_link_up(&self, link: u32, mtu_bytes: u16) -> Result<(), WalletError> {
        let (link, mtu_bytes) = (LinkId(link), usize::from(mtu_bytes));
        if mtu_bytes < MIN_MTU_BYTES {
            return Err(WalletError::reject(format!(
                "mtu_bytes is {mtu_bytes}; expected at least {MIN_MTU_BYTES}"
            )));
        }
        self.radio_events.push_event(LinkEvent::LinkUp { link, kind: LinkKind::Radio, mtu_bytes });
        Ok(())
    }

    /// Reports that a connection has ended. Its other end must see that too.
    pub fn report_link_down(&self, link: u32) {
        self.radio_events.push_event(LinkEvent::LinkDown { link: LinkId(link) });
    }

    /// Passes one whole received frame. Loss, duplication and reordering are allowed.
    pub fn report_frame_received(&self, link: u32, bytes: Vec<u8>) {
        self.radio_events.push_event(LinkEvent::Frame { link: LinkId(link), bytes });
    }

    /// Confirms one frame of `Radio.send_frame`. The node keeps at most 4 unconfirmed on a link.
    pub fn report_frame_sent(&self, link: u32) {
        self.radio_events.push_event(LinkEvent::Drained { link: LinkId(link), frame_count: 1 });
    }
}

/// Exports methods of [`crate::Wallet`] under their own names.
macro_rules! export_operations {
    ($($name:ident($($argument:ident: $argument_type:ty),*) -> $output:ty;)*) => {
        #[uniffi::export]
        impl Wallet {$(
            pub fn $name(&self, $($argument: $argument_type),*) -> Result<$output, WalletError> {
                let operation = async move |wallet: crate::Wallet| wallet.$name($($argument),*).await;
                let wait_for_answer = self.access_node(|node| node.start_call(operation))?;
                Ok(wait_for_answer()?)
            }
        )*}
    };
}

export_operations! {
    get_info() -> Info;
    get_funds() -> Funds;
    visit_ledger() -> Info;
    create_invoice(request: InvoiceRequest) -> Invoice;
    get_invoice(id: InvoiceId, query: WaitQuery) -> Invoice;
    list_invoices(query: InvoiceQuery) -> InvoicePage;
    cancel_invoice(id: InvoiceId) -> Invoice;
    decode_target(request: TextRequest) -> Target;
    create_payment(request: PayRequest) -> Payment;
    pay_batch(request: BatchRequest) -> BatchResult;
    get_payment(id: PaymentId, query: WaitQuery) -> Payment;
    list_active_payments() -> Vec<Payment>;
    cancel_payment(id: PaymentId) -> Payment;
    create_quote(request: QuoteRequest) -> Quote;
    get_sent_history(payee: meshpay_protocol::NodeKey) -> meshpay_protocol::HistoryState;
    get_known_channel_history(payee: meshpay_protocol::NodeKey) -> meshpay_protocol::HistoryState;
    list_paid_ids(payee: NodeKey, query: PaidIdsQuery) -> Vec<PaymentId>;
    list_payee_records(payee: NodeKey, query: PaidIdsQuery) -> Vec<PayeeRecord>;
    prepare_refund(request: TextRequest) -> Refund;
    list_history(query: HistoryQuery) -> HistoryPage;
    get_takings(query: TakingsQuery) -> Takings;
    list_channels() -> Vec<Channel>;
    open_channel(request: OpenChannelRequest) -> OpenChannelResponse;
    accept_proposal(id: ChannelId) -> OpenChannelResponse;
    refill_channel(id: ChannelId, request: RefillChannelRequest) -> Channel;
    close_channel(id: ChannelId, request: CloseChannelRequest) -> Channel;
    list_reservations() -> Vec<Reservation>;
    open_reservation(request: ReservationRequest) -> Reservation;
    close_reservation(id: ReservationId) -> Reservation;
    prepare_for_outage(request: PrepareRequest) -> Preparation;
    set_automatic_reservations(request: AutomaticReservationsRequest) -> Info;
    set_power_mode(request: PowerModeRequest) -> Info;
    report_device_status(status: DeviceStatus) -> Info;
    get_membership() -> Option<Membership>;
    join_town(request: JoinRequest) -> Membership;
    set_fill_level_sharing(request: SharingRequest) -> Membership;
    get_town_status() -> TownStatus;
    set_name(request: NameRequest) -> Info;
    list_payees() -> Vec<Payee>;
    save_payee(request: PayeeRequest) -> Payee;
    remove_payee(key: NodeKey) -> Vec<Payee>;
}
