//! The English text of every message. `crates/daemon/page/locales` has the translations.

use meshpay_base::{Address, NodeKind};

/// Declares [`Text`] and its templates from one list, so that no variant can lack a template.
macro_rules! define_texts {
    ($($name:ident $({ $($parameter:ident: $type:ty),* })? => $template:literal,)*) => {
        /// A message with typed parameters. Its code is the variant's name in snake case.
        #[derive(Clone, Debug, serde::Serialize)]
        #[serde(tag = "code", content = "parameters", rename_all = "snake_case")]
        pub enum Text {
            $(#[doc = $template] $name $({ $($parameter: $type),* })?,)*
        }

        impl Text {
            /// The name and the template of each variant.
            pub(super) const TEMPLATES: &[(&str, &str)] = &[$((stringify!($name), $template)),*];

            pub(super) fn get_template(&self) -> &'static str {
                match self {
                    $(Self::$name { .. } => $template,)*
                }
            }
        }
    };
}

define_texts! {
    // The causes of a failed payment.
    NoChannel => "This wallet has no open channel.",
    NoLink => "This device had no link to any other device.",
    NoRoute => "No known path of channels leads to the payee.",
    NoLiquidity => "The paths to the payee have too little funds for this amount, even together.",
    Timeout => "The payment did not reach the payee in time, or the payee did not answer.",
    Refused => "The payee refused the payment.",
    InvalidInvoice =>
        "The invoice has expired, or the payee's device has restarted since creating it.",
    InvoiceTaken => "Another payment has paid this invoice, or is paying it.",
    InvoiceCancelled => "The payee has cancelled this invoice.",
    InvoiceUnknown =>
        "The payee's device has restarted, and cannot tell whether this invoice is paid.",
    AttemptPaid => "Another attempt of this refund or batch row has paid it.",
    Cancelled => "The payment was cancelled.",
    FeeTooHigh => "Every path costs more than the maximum fee.",
    FeeAboveLimit { fee_cents: u64, max_fee_cents: u64 } =>
        "The relays charge {fee_cents}, and your maximum fee is {max_fee_cents}.",
    Clock => "This device's clock disagrees with that of a relay, the payee or the ledger.",
    Interrupted => "The payment was interrupted before it had paid anything.",
    InsufficientFunds { balance_cents: u64, required_cents: u64 } =>
        "You have {balance_cents}, and this payment needs {required_cents}.",
    ChannelTooSmall { balance_cents: u64 } =>
        "The channel that could carry this payment holds only {balance_cents}.",
    PayeeFull { amount_cents: u64 } => "The payee cannot receive {amount_cents}.",
    RelayFunds { amount_cents: u64 } => "A channel on the way holds too little for {amount_cents}.",
    TooManyParts { part_count: u64 } =>
        "This payment can take only {part_count} routes at once, and those hold too little.",
    PayeeSilent => "The payee's device did not answer.",
    RelaySilent { relay_address: Address } =>
        "A device on the way, {relay_address}, did not answer.",
    ChannelNotOpen => "A channel on the way is not open.",
    NoReservationRoom { amount_cents: u64 } =>
        "A channel on the way has no room for a reservation of {amount_cents}.",
    ChannelBusy => "A channel on the way has too many payments under way.",
    Returned => "A device on the way returned the payment.",
    RelayingOff => "This device is set to reach only the devices next to it.",
    PayeeRestarted => "The payee has restarted, and cannot take payments from reservations yet.",
    ReservationShort { missing_cents: u64 } => "The reservation is {missing_cents} short.",
    PayableLimit { payable_cents: u64 } => "Only {payable_cents} can be paid now.",
    NothingPayable => "None of your money can be paid now.",
    RepeatsLostPayment => "This payment may repeat one of which the wallet has lost the record.",

    // What to do after a failed payment.
    OpenChannel =>
        "Open a channel while the ledger is reachable, or restore the wallet's channels.",
    CheckRadio =>
        "Check that its radio or network is on and that another device is in range, then pay \
         again.",
    AskForChannel =>
        "Ask the payee whether their wallet has an open channel, and pay a new invoice of theirs.",
    PayLessOrLater => "Pay a smaller amount, or pay again later.",
    CheckPayeeDevice => "Check that the payee's device is on, or pay again with a longer timeout.",
    AskForInvoice => "Ask the payee for a new invoice.",
    CheckHistory => "Check your history and ask the payee before you pay again.",
    DoNotPayAgain => "Do not pay again. The history shows that payment.",
    PayAgainIfNeeded => "Pay again if you still want to.",
    RaiseFee => "Pay again with a higher maximum fee.",
    CheckClocks =>
        "Check the date and time on this device and on the payee's, or let both sync with the \
         ledger. Then pay again.",
    PayAgain => "Pay again.",
    PayAgainLater => "Pay again later.",
    PayWithNewId =>
        "Pay again. If you choose the id, take a new one and add --first (API: is_first).",
    PayLessOrReceive => "Pay a smaller amount, or receive money first.",
    PayLessOrAddMoney =>
        "Pay a smaller amount, or add money from your account at the ledger to a channel.",
    PayLessOrCloseReservation => "Pay a smaller amount, or close a reservation first.",
    PayInSeveralPayments => "Pay the amount in several smaller payments.",
    PayeeMustMakeRoom =>
        "The payee must spend money, or ask a channel peer for a refill. A smaller amount may \
         fit.",
    PayWhenInRange => "Pay again when that device is on and in range, or with a longer timeout.",
    PayWithOpenChannel => "Pay again once this device has an open channel.",
    PayNewCode => "Pay a new invoice or address of the payee, which names its current channels.",
    ReserveLess => "Reserve a smaller amount, or pay without a reservation.",
    ReserveUpTo { amount_cents: u64 } => "Up to {amount_cents} fits.",
    RaiseTimeout => "Pay again with a longer timeout.",
    EnableRelaying =>
        "Remove that setting and restart the node, or pay while the payee is on and in range.",
    PayLessOrReachKiosk => "Pay a smaller amount, or pay again when your kiosk is in reach.",
    PayWhenKioskInReach => "Pay again when your kiosk is in reach.",
    PayeeMustReachKiosk => "Pay again once the payee's device has been in range of its kiosk.",
    CorrectBatchName => "Correct --batch, or add --after.",

    // Errors: a cause and a next step.
    ErrorInvalidRequest => "The wallet cannot use this input. Check it and try again.",
    ErrorExpired => "The answer took too long, and nothing was done. Try again.",
    ErrorUnauthorized => "Open the link that `meshpay wallet` prints.",
    ErrorForbidden => "This link does not allow that. Ask the wallet's owner.",
    ErrorNotFound => "The wallet has no such item. Go back and choose it again.",
    ErrorUnrecorded =>
        "The wallet cannot tell whether this was paid. Ask the other person before you repeat it.",
    ErrorConflict => "The wallet or the ledger refused this. Check whether it was already done.",
    ErrorLimitReached => "The wallet has reached a limit. Try again later.",
    ErrorLedgerUnreachable => "The ledger cannot be reached. Try again when there is a connection.",
    ErrorQueued =>
        "Your request waits for a connection to the ledger. Keep this device on and near other \
         devices.",
    ErrorUnavailable => "The wallet has stopped. Check that this device has free storage.",
    ErrorInterrupted =>
        "The request was interrupted, and may have been carried out. Check before you repeat it.",
    ErrorForeignCode => "This is not a meshpay invoice or address. Scan or copy the code again.",
    ErrorDamagedCode => "This code is incomplete or damaged. Scan or copy all of it again.",
    ErrorOwnCode => "This is your own code. Scan the code of the person whom you want to pay.",
    ErrorInvalidAmount { max_cents: u64 } =>
        "This amount is not possible. Enter at least 0.01, and at most {max_cents}.",
    ErrorMemoTooLong { character_count: u64 } =>
        "The description is too long. Shorten it to {character_count} characters.",
    ErrorAlreadyPaid => "This wallet has paid this invoice, or is paying it. Do not pay it again.",
    ErrorDuplicateName => "Another payee has this name, or one that looks alike. Choose another one.",
    ErrorInvalidName =>
        "This name is empty, too long or has special characters. Choose a shorter, plain one.",
    ErrorNotRefundable =>
        "This is not the receipt of a sale of this wallet. Choose the sale in the history.",
    ErrorPayerAbsent => "The payer has not answered. Refund when their device is on and in reach.",
    ErrorBatchFunds => "The wallet has too little for this list and its fees. Add money, or shorten the list.",
    ErrorBatchHistory =>
        "The wallet cannot confirm whom this list has paid. Check your records before you force it.",
    ErrorBatchName => "An earlier list has almost the same name. Use that name, or change a letter or a digit.",
    ErrorBatchRepeats =>
        "Some of these people already got the same amount. Check the list's name, or name the previous list.",

    // Warnings. A `detail` is a diagnosis in English, for an operator.
    LinkProblem { detail: String } => "{detail}",
    NoLedgerAddress =>
        "This wallet has no ledger address, so it can open a channel or contest a close only through \
         a gateway. Set `ledger` in its configuration.",
    NoLedgerKey =>
        "This wallet does not know its ledger's key, so it takes no refill, and uses a gateway only \
         to close its channels. Set `ledger_key` in config.toml to the key that `meshpay status` shows on a \
         device that you trust.",
    QueuedRequestFailed { detail: String } => "A queued request has failed, on {detail}.",
    ClockBehindLedger { offset_s: u64 } =>
        "This device's clock is about {offset_s} behind the ledger's. Either may be wrong: check \
         the date and time, which the history records.",
    ClockAheadOfLedger { offset_s: u64 } =>
        "This device's clock is about {offset_s} ahead of the ledger's. Either may be wrong: \
         check the date and time, which the history records.",
    ClockBehindPeers { offset_s: u64 } =>
        "This device's clock is about {offset_s} behind its channel peers'. Either may be wrong: \
         check the date and time, which the history records.",
    ClockAheadOfPeers { offset_s: u64 } =>
        "This device's clock is about {offset_s} ahead of its channel peers'. Either may be \
         wrong: check the date and time, which the history records.",
    SyncOverdue { day_count: u64, max_day_count: u64 } =>
        "The last ledger sync was {day_count} days ago. Connect this device to the ledger now: \
         after {max_day_count} days, a peer's close with an old balance can cost you money. If \
         the device is online, check `ledger` in config.toml.",
    SyncDueSoon { day_count: u64, remaining_s: u64, max_day_count: u64 } =>
        "The last ledger sync was {day_count} days ago. Connect this device to the ledger within \
         {remaining_s}: after {max_day_count} days, a peer's close with an old balance can cost \
         you money. If the device is online, check `ledger` in config.toml.",
    DuplicateKey { peer_address: Address } =>
        "Another device with this wallet's key has used the channel with {peer_address}, so the \
         balance here may be old. Two devices with one key can lose money: turn one off for good. \
         If it is the other one, restart this node.",
    WrongLedger { detail: String } =>
        "The wrong ledger may be answering: {detail}. Ask its operator.",
    Restored =>
        "This wallet was restored or copied, and waits for the ledger to list its channels. New \
         payments work, but earlier ones may be missing.",
    NoDeviceInRange => "No other device is in range, so payments cannot travel.",
    ReservationsSuspended { peer_address: Address } =>
        "This device has restarted, and waits for channel peer {peer_address} to confirm its \
         data. Until then, customers cannot pay from the reservations through that peer. Bring \
         the two devices in range once.",
    PeerOutOfReach { peer_kind: NodeKind, peer_address: Address, detail: String } =>
        "Your channel peer, {peer_kind} {peer_address}, is {detail}. Only reservations and other \
         channels can pay now.",
    NoUsableChannel => "No channel can carry a payment now. Check yours, or open one.",
    ChannelsFilling { room_cents: u64, reserved_cents: u64 } =>
        "Your channels are filling: they can receive {room_cents} more, besides the \
         {reserved_cents} that customers have reserved. Paying others makes room, and so does a \
         refill by your channel peer.",
    ChannelsFillingSoon { room_cents: u64, payment_count: u64 } =>
        "Your channels are filling: they can receive {room_cents} more, which is about \
         {payment_count} of your usual payments. Paying others makes room, and so does a refill \
         by your channel peer.",
    ChannelsFillingSoonReserved { room_cents: u64, payment_count: u64, reserved_cents: u64 } =>
        "Your channels are filling: they can receive {room_cents} more, which is about \
         {payment_count} of your usual payments, besides the {reserved_cents} that customers have \
         reserved. Paying others makes room, and so does a refill by your channel peer.",
    ChannelsFull { room_cents: u64 } =>
        "Your channels are filling: they can receive {room_cents} more, which is less than one of \
         your usual payments. Paying others makes room, and so does a refill by your channel \
         peer.",
    ChannelsFullReserved { room_cents: u64, reserved_cents: u64 } =>
        "Your channels are filling: they can receive {room_cents} more, which is less than one of \
         your usual payments, besides the {reserved_cents} that customers have reserved. Paying \
         others makes room, and so does a refill by your channel peer.",
    TakingsIncomplete =>
        "This wallet has lost history, so these takings may lack sales and refunds.",
    TakingsUnverified =>
        "This wallet was restored, and not all of its peers have answered, so these takings may \
         lack sales and refunds.",
    TakingsOmitRefunds { refund_cents: u64 } =>
        "These takings omit {refund_cents} in refunds of purchases of which this wallet has no \
         record.",
    RepaymentRunning { payment_id: String } =>
        "Payment {payment_id} of the same amount to this payer is still running, and may return \
         this payment.",
    RepaymentRecent { payment_id: String } =>
        "Payment {payment_id} sent this payer the same amount recently, and may have returned \
         this payment already.",
    RefundHistoryLost =>
        "This wallet has lost history, so it cannot tell whether it has refunded this payment.",
    RefundHistoryUnverified =>
        "If this wallet's data is from a backup, it may have refunded this payment already: a \
         channel peer has not answered since it started, it has restarted with a reservation at \
         the payer, or it has not synced with the ledger since its home was copied.",

    // Why the total is not confirmed.
    UnconfirmedChannel => "The peer of 1 channel has yet to confirm the balance.",
    UnconfirmedChannels { channel_count: u64 } =>
        "The peers of {channel_count} channels have yet to confirm the balance.",
    UnconfirmedReservation =>
        "The other end of a reservation has not confirmed its payments since this device started.",
    UndecidedLocks { amount_cents: u64 } =>
        "A further {amount_cents} is locked for payments whose outcome this wallet does not know \
         yet.",
    LaterPayouts { amount_cents: u64 } =>
        "Closed channels have paid {amount_cents} into your account, which these figures do not \
         include yet.",
    AccountNotCurrent =>
        "Your total needs a ledger sync: a deposit or a payout may have changed your account.",

    // The contact with a peer.
    ContactRestarted => "in reach, but restarted and waiting for its channel peer",
    ContactInReach => "in reach",
    ContactLastHeard { age_s: u64 } => "last heard {age_s} ago",
    ContactNotHeard => "out of reach, not heard lately",
    ContactJustLost => "out of reach, last heard a moment ago",
    ContactLost { age_s: u64 } => "out of reach, last heard {age_s} ago",

    // The parts of the funds: a label, and what the part waits for.
    LabelAvailable => "Ready to pay",
    PartAvailable => "It pays anyone whom your channel peers can reach.",
    LabelOutOfReach => "Out of reach",
    PartOutOfReach => "It can be paid again when its channel peer is in reach.",
    LabelWithheld => "Refill not verified",
    PartWithheld => "It can be paid once its channel peer has verified the refill.",
    LabelPrivate => "In private channels",
    PartPrivate => "Each pays only its own peer, with no kiosk in reach.",
    LabelReserved => "Reserved",
    PartReserved =>
        "It pays its payee with no relay in reach, and returns when you close the reservation.",
    PartReservedAtHub =>
        "It pays its payee, or anyone whom its hub can reach, and returns when you close the \
         reservation.",
    LabelReserving => "Being reserved",
    PartReserving =>
        "It pays nothing until its payee accepts the reservation, and returns if that fails.",
    LabelLocked => "Locked",
    PartLocked => "It waits for channel peers to confirm how its payments ended.",
    LabelUnredeemed => "Incoming",
    PartUnredeemed =>
        "It was paid to you from reservations. You can spend it after the next contact with your \
         channel peer.",
    LabelRelayed => "Held for others",
    PartRelayed => "It backs reservations through this device until they are spent or closed.",
    LabelClosing => "Closing",
    PartClosing => "The ledger pays it into your account when its channel has closed.",
    LabelAccount => "At the ledger",
    PartAccount => "It can be paid once you put it into a channel.",
    PartAccountProposed { amount_cents: u64 } =>
        "Of that, {amount_cents} waits for peers to accept your channels.",

    // Channels, their refills and their locks.
    ProposalQueued =>
        "Your request waits for a gateway to reach the ledger. Keep this device on and near other \
         devices. After a restart, sync and check whether it was carried out.",
    ProposalWithdrawn => "The proposal is withdrawn. No money has moved.",
    ProposalDeclined => "The proposal is declined. No money has moved.",
    PlannedChannelOffered =>
        "This planned channel opens only if you accept it, and the roster still offers it. No money has moved.",
    ProposalWaitsForPeer =>
        "Waits for the peer to accept at the ledger. Your deposit stays in your account until \
         then, and you can withdraw the proposal.",
    ProposalWaitsForYou =>
        "Waits for you to accept or decline. Accepting moves both deposits, and drops any \
         proposal of yours to this peer.",
    ProposalRefusedByPeer => "Refused: the peer declined it.",
    ProposalRefusedByYou => "Refused: this device declined it.",
    ProposalChannelLimit { channel_count: u64 } =>
        "Refused: its recipient has {channel_count} channels or more, and accepts none by itself. \
         Its owner can still accept.",
    ProposalWrongKind =>
        "Refused: its recipient has changed between phone and kiosk. Propose again with its \
         current address.",
    ProposalOwnBalance => "Cannot open: your account no longer holds the deposit.",
    ProposalPeerBalance => "Cannot open: the peer's account no longer holds the deposit.",
    ProposalVoid =>
        "Refused before the ledger's upgrade. The owner of its recipient can still accept.",
    ChannelResuming =>
        "The peer has not answered since this device started, so the amounts may be old.",
    ChannelOpen => "Open.",
    ChannelClosing =>
        "Closing. The ledger pays out once the peer has agreed, directly or at the ledger.",
    ChannelFrozen =>
        "Closing. The ledger pays out once the peer has agreed there. If the peer is gone for good, \
         `meshpay channel close --force --accept-risk` pays by this wallet's state, which may be old.",
    ChannelDisputed =>
        "Closing. The ledger pays out once both ends have agreed there, or else when the dispute \
         window ends.",
    ChannelClosedWithLocks => "Closed. The ledger has paid out all but the locked funds.",
    ChannelClosed => "Closed and paid out at the ledger.",
    RefillQueued { amount_cents: u64 } =>
        "A refill of {amount_cents} is queued. It takes effect when this device next reaches the \
         ledger.",
    RefillRefused { detail: String } => "The ledger has refused the refill: {detail}.",
    LockWaitsForPeer { peer_address: Address } =>
        "Waits for {peer_address} to confirm that the payment was paid or refunded. Keep this \
         device on and near other devices.",
    LockWaitsForNextHop { peer_address: Address } =>
        "This device relayed the payment, and waits for the outcome from {peer_address}.",
    LockWaitsForPayer => "Waits for the payer to confirm or cancel the payment.",
    LockWaitsForLedger =>
        "Waits at the ledger, which pays or refunds this amount once its receiver knows the \
         outcome, and at the latest once it has run for 90 days after the payment's deadline.",

    // A member of the town: its state, and the items of a list of facts.
    KioskPending => "Has a radio route; not asked yet.",
    KioskSilent => "Does not answer.",
    KioskUnknown => "Not known yet: this kiosk has just started.",
    KioskUnreachable => "Off, or cut off from this kiosk.",
    MemberPending => "Not asked yet.",
    MemberAnswers => "Answers.",
    MemberSilent => "Does not answer: off, asleep or out of reach.",
    FactBattery { percent: u8 } => "battery {percent}%",
    FactCharging { percent: u8 } => "battery {percent}% and charging",
    FactRefusals { refused_count: u64, relay_count: u64 } =>
        "{refused_count} of {relay_count} relayed payments refused",
    FactUptime { uptime_s: u64 } => "up for {uptime_s}",
    FactFill { percent: u8 } => "{percent}% full",
    FactFillUnshared => "fill level not shared",

    // The room for customers' reservations.
    Room { reserved_cents: u64, free_cents: u64 } =>
        "Customers have reserved {reserved_cents} with you. Your channels have room for \
         {free_cents} more.",
    RoomEnough { reserved_cents: u64, free_cents: u64 } =>
        "Customers have reserved {reserved_cents} with you. Your channels have room for \
         {free_cents} more. That is enough for your recent customers.",
    RoomSmall { reserved_cents: u64, free_cents: u64 } =>
        "Customers have reserved {reserved_cents} with you. Your channels have room for \
         {free_cents} more. That matters only if you will sell: a vendor needs more.",
    RoomTooSmall { reserved_cents: u64, free_cents: u64 } =>
        "Customers have reserved {reserved_cents} with you. Your channels have room for \
         {free_cents} more. That is too little for a vendor. Before the outage, ask a channel \
         peer for a refill, or spend some of your balance.",
}
