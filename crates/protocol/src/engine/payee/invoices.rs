//! The payee's invoices. Only those of this boot take new locks (P6), and a status is final only
//! when no lock can still change it (P13).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Address, Deadlines, Instant};

use super::{IncomingRecord, PaymentKey};
use crate::amount::Amount;
use crate::engine::metadata::InvoiceMetadata;
use crate::engine::outbox::Outbox;
use crate::engine::recovery::history_verifier::{BootIndex, HistoryScope, Source, UnpaidWitness};
use crate::engine::{Context, Effect, Scope, Services};
use crate::limits::{MAX_OPEN_INVOICE_COUNT, RETAINED_INVOICE_COUNT};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::records::{HistoryState, InvoiceRecord, InvoiceState, InvoiceStatus};
use crate::store::{Key, Store, StoreError, scan_records};
use crate::terms::{InvoiceId, SecretHash, Terms};
use crate::view::Refusal;

const FIRST_ID: InvoiceId = InvoiceId([0; 8]);
const SCAN_PAGE_SIZE: usize = 1000;

/// The invoices whose outcome is open.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::engine) struct Invoices {
    unfinished: BTreeMap<InvoiceId, UnfinishedInvoice>,
    /// The invoices in [`InvoiceState::Unknown`] that may be unpaid, by sequence.
    unknown: BTreeMap<u64, InvoiceId>,
    /// The unfinished invoices that take new locks.
    expiries: Deadlines<InvoiceId>,
    /// The earlier boots with unfinished invoices, until the history since each is verified (S10).
    unverified_boots: BTreeSet<BootIndex>,
    /// The locks and vouchers that may still pay each invoice, with their payments.
    holds: BTreeMap<InvoiceId, BTreeMap<Hold, PaymentKey>>,
    /// The invoices that [`Invoices::finish_changed`] looks at.
    changed: BTreeSet<InvoiceId>,
    next_sequence: u64,
}

/// What keeps other payments away from an invoice, and its outcome open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Hold {
    Lock(LockReference),
    Voucher(SecretHash),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct UnfinishedInvoice {
    record: InvoiceRecord,
    /// The boot that created it.
    boot: BootIndex,
    /// The number of channels known at its creation, if that was in this boot.
    channel_count: usize,
    /// Present once it is known that no lost copy of the store took a payment of it.
    witness: Option<UnpaidWitness>,
}

impl UnfinishedInvoice {
    /// Whether channels are open, and this invoice can use none of them.
    fn excludes_all_channels(&self, scope: &Scope<'_>) -> bool {
        let mut open = scope.channels.iter().filter(|it| it.accepts_locks()).peekable();
        open.peek().is_some() && open.all(|it| self.excludes_channel(scope, it.id))
    }

    /// Of this invoice, only `channel_count` decides the result.
    fn excludes_channel(&self, scope: &Scope<'_>, channel: ChannelId) -> bool {
        let history_verifier = &scope.services.history_verifier;
        let channel_count = match self.channel_count {
            0 => history_verifier.get_restored_channel_count(),
            count => count,
        };
        let is_known = |id| history_verifier.is_among_first(id, channel_count);
        let is_awaited = |id| is_known(id) && !history_verifier.is_excluded_from_invoices(id);
        !is_known(channel) && !scope.channels.find_exposing_channel(channel).is_some_and(is_awaited)
    }
}

impl Invoices {
    /// Whether an unfinished invoice of an earlier boot waits for the history's verification.
    pub fn has_unverified_boot(&self) -> bool {
        !self.unverified_boots.is_empty()
    }

    pub fn load(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let (start, end) = (Key::UnfinishedInvoice(FIRST_ID), Key::for_invoice_order(0, FIRST_ID));
        for InvoiceMetadata { id, boot } in scan_records(scope.store, start, end, usize::MAX)? {
            match self.get(&scope.services.outbox, scope.to_context(), id)? {
                Some((record, InvoiceStatus::Checking | InvoiceStatus::Unknown))
                    if record.state == InvoiceState::Unknown =>
                {
                    self.unknown.insert(record.sequence, id);
                }
                Some((record, InvoiceStatus::Checking)) => {
                    let previous_boot = scope.services.history_verifier.get_previous_boot();
                    let boot = boot.unwrap_or(previous_boot);
                    let metadata = InvoiceMetadata { id, boot: Some(boot) };
                    scope.services.outbox.put(Key::UnfinishedInvoice(id), &metadata);
                    self.unfinished.insert(
                        id,
                        UnfinishedInvoice { record, boot, channel_count: 0, witness: None },
                    );
                    self.unverified_boots.insert(boot);
                }
                _ => scope.services.outbox.delete(Key::UnfinishedInvoice(id)),
            }
        }
        let newest = list_ids(scope.store, None, 1)?.pop().map(|id| load_record(scope, id));
        self.next_sequence = newest.transpose()?.flatten().map_or(0, |record| record.sequence + 1);
        self.load_unknown(scope)
    }

    /// No stored index has the invoices that a loss of history has made unknown. Only such a store is searched.
    fn load_unknown(&mut self, scope: &Scope<'_>) -> Result<(), StoreError> {
        let mut before = scope.services.history_verifier.get_loss_sequence().map(|_| u64::MAX);
        while before.is_some() {
            let page =
                self.list(&scope.services.outbox, scope.to_context(), before, SCAN_PAGE_SIZE)?;
            before = page.get(SCAN_PAGE_SIZE - 1).map(|(record, _)| record.sequence);
            let unknown = page.iter().filter(|(_, status)| *status == InvoiceStatus::Unknown);
            self.unknown.extend(unknown.map(|(record, _)| (record.sequence, record.id)));
        }
        Ok(())
    }

    /// Creates an invoice that takes new locks for `lifetime`, or until the next boot.
    pub fn create(
        &mut self,
        scope: &mut Scope<'_>,
        id: InvoiceId,
        amount: Amount,
        memo: String,
        lifetime: Duration,
    ) -> Result<InvoiceRecord, Refusal> {
        self.expire(scope.now.monotonic);
        if self.expiries.len() >= MAX_OPEN_INVOICE_COUNT {
            let limit = MAX_OPEN_INVOICE_COUNT;
            return Err(Refusal::LimitReached { subject: "open invoices", limit });
        }
        let expires_at = scope.now.monotonic + lifetime;
        let record = self.add_record(scope, id, amount, memo, lifetime);
        scope.services.outbox.put(Key::Invoice(id), &record);
        let history_verifier = &scope.services.history_verifier;
        let boot = history_verifier.get_current_boot();
        let witness = history_verifier.confirm_unpaid(HistoryScope::Received(None), boot);
        let invoice = UnfinishedInvoice {
            record: record.clone(),
            boot,
            channel_count: history_verifier.get_channel_count(),
            witness: witness.ok(),
        };
        // Such an invoice uses the channels that the node has yet to learn again.
        let is_undated =
            invoice.channel_count == 0 && history_verifier.get_restored_channel_count() > 0;
        let metadata = InvoiceMetadata { id, boot: is_undated.then_some(BootIndex::MIN) };
        scope.services.outbox.put(Key::UnfinishedInvoice(id), &metadata);
        self.unfinished.insert(id, invoice);
        self.expiries.set(id, Some(expires_at));
        Ok(record)
    }

    /// Whether [`prune`](Self::prune) may have deleted an invoice.
    pub fn may_have_pruned(&self) -> bool {
        self.next_sequence > RETAINED_INVOICE_COUNT
    }

    /// Deletes the invoice that the next one pushes out of the retained ones, if nothing can pay it.
    pub fn prune(&self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let Some(sequence) = self.next_sequence.checked_sub(RETAINED_INVOICE_COUNT) else {
            return Ok(());
        };
        let [start, end] = [sequence, sequence + 1].map(|it| Key::for_invoice_order(it, FIRST_ID));
        for id in scan_records(scope.store, start, end, 1)? {
            let is_unpaid = |record: InvoiceRecord| {
                record.taken_by.is_none()
                    && matches!(record.state, InvoiceState::Expired(_) | InvoiceState::Cancelled(_))
            };
            if load_record(scope, id)?.is_some_and(is_unpaid) {
                scope.services.outbox.delete(Key::Invoice(id));
                scope.services.outbox.delete(Key::for_invoice_order(sequence, id));
            }
        }
        Ok(())
    }

    /// Gives the invoice its position in the list. The caller stores the record.
    fn add_record(
        &mut self,
        scope: &mut Scope<'_>,
        id: InvoiceId,
        amount: Amount,
        memo: String,
        lifetime: Duration,
    ) -> InvoiceRecord {
        let (sequence, created_at) = (self.next_sequence, scope.now.wall);
        self.next_sequence += 1;
        scope.services.outbox.put(Key::for_invoice_order(sequence, id), &id);
        let (expires_at, state) = (created_at + lifetime, InvoiceState::Active);
        InvoiceRecord { id, sequence, amount, memo, created_at, expires_at, taken_by: None, state }
    }

    /// The invoice `id` and its status, which may not be durable yet.
    pub fn get(
        &self,
        outbox: &Outbox,
        context: Context<'_>,
        id: InvoiceId,
    ) -> Result<Option<(InvoiceRecord, InvoiceStatus)>, StoreError> {
        let stored = outbox.get::<InvoiceRecord>(context.store, Key::Invoice(id))?;
        let Some(record) = stored else { return Ok(None) };
        let key = record.taken_by.map(|(payer, id)| Key::IncomingPayment(payer, id));
        let payment = key.map(|key| outbox.get(context.store, key)).transpose()?;
        let status = match (payment.flatten(), record.state) {
            (Some(IncomingRecord::Paid(receipt)), _) => InvoiceStatus::Paid(receipt),
            (_, InvoiceState::Expired(_)) => InvoiceStatus::Expired,
            (_, InvoiceState::Cancelled(_)) => InvoiceStatus::Cancelled,
            (_, InvoiceState::Unknown) if !self.holds.contains_key(&id) => InvoiceStatus::Unknown,
            _ if self.is_open(id, context.now.monotonic) => InvoiceStatus::Open,
            _ => InvoiceStatus::Checking,
        };
        Ok(Some((record, status)))
    }

    /// The newest `limit` durable invoices with a sequence below `before`, newest first.
    pub fn list(
        &self,
        outbox: &Outbox,
        context: Context<'_>,
        before: Option<u64>,
        limit: usize,
    ) -> Result<Vec<(InvoiceRecord, InvoiceStatus)>, StoreError> {
        // The durable index still has the invoices that the outbox has pruned.
        let mut scan_limit = limit;
        loop {
            let ids = list_ids(context.store, before, scan_limit)?;
            let found = ids.iter().filter_map(|id| self.get(outbox, context, *id).transpose());
            let invoices: Vec<_> = found.take(limit).collect::<Result<_, _>>()?;
            if invoices.len() == limit || ids.len() < scan_limit {
                return Ok(invoices);
            }
            scan_limit *= 2;
        }
    }

    /// The newest `limit` open, checking or unknown invoices with a sequence below `before`, newest first.
    pub fn list_unfinished(
        &self,
        outbox: &Outbox,
        context: Context<'_>,
        before: Option<u64>,
        limit: usize,
    ) -> Result<Vec<(InvoiceRecord, InvoiceStatus)>, StoreError> {
        let mut ids = self.unknown.clone();
        ids.extend(self.unfinished.iter().map(|(id, it)| (it.record.sequence, *id)));
        let newest = ids.range(..before.unwrap_or(u64::MAX)).rev();
        newest
            .filter_map(|(_, id)| self.get(outbox, context, *id).transpose())
            .filter(|invoice| !matches!(invoice, Ok((_, InvoiceStatus::Paid(_)))))
            .take(limit)
            .collect()
    }

    /// Whether invoice `id` takes new locks. No earlier boot can have known such an invoice.
    pub fn is_open(&self, id: InvoiceId, now: Instant) -> bool {
        self.expiries.get(id).is_some_and(|expires_at| now < expires_at)
    }

    /// Whether `terms` name an open invoice that is older than `channel`. A disk image could hold the
    /// invoice without the channel, and would deny its payment there unless an older peer exposes it (S10).
    /// It would also deny a payment on a superseded `channel` that no invoice waits for (V15).
    pub fn predates_channel(&self, scope: &Scope<'_>, terms: &Terms, channel: ChannelId) -> bool {
        let is_excluded = scope.services.history_verifier.is_excluded_from_invoices(channel);
        terms.invoice_id.is_some_and(|id| is_excluded || self.excludes_channel(scope, id, channel))
    }

    /// Whether `terms` name an unfinished invoice for which the store holds the answer of `channel`. A disk image with
    /// that answer would deny a later payment there (S12c).
    pub fn has_answer_of(&self, scope: &Scope<'_>, terms: &Terms, channel: ChannelId) -> bool {
        let invoice = terms.invoice_id.and_then(|id| self.unfinished.get(&id));
        invoice.is_some_and(|it| scope.services.history_verifier.has_answered_for(channel, it.boot))
    }

    /// The peers of the open channels that the invoice `id` cannot use, if it is open.
    pub fn list_excluded_peers(&self, scope: &Scope<'_>, id: InvoiceId) -> Vec<Address> {
        let is_open = self.is_open(id, scope.now.monotonic);
        let channels = scope.channels.iter().filter(|it| is_open && it.accepts_locks());
        let excluded = channels.filter(|it| {
            scope.services.history_verifier.is_excluded_from_invoices(it.id)
                || self.excludes_channel(scope, id, it.id)
        });
        excluded.map(|channel| channel.peer_address).collect()
    }

    /// Cancels the open invoice `id` if no payment holds it and it cannot use an open channel.
    pub fn cancel_if_outdated(&mut self, scope: &mut Scope<'_>, id: InvoiceId) {
        let is_outdated = (scope.channels.iter())
            .any(|it| it.accepts_locks() && self.excludes_channel(scope, id, it.id));
        if is_outdated && !self.holds.contains_key(&id) {
            self.cancel(scope, id);
        }
    }

    /// Ends the lifetime of each open invoice that can use none of the open channels, as after a reopening.
    pub fn expire_unpayable(&mut self, scope: &Scope<'_>) {
        // Each close calls this, so the channels are searched once for each `channel_count`.
        let mut verdicts = BTreeMap::new();
        let unpayable = self.unfinished.iter().filter(|(id, invoice)| {
            let verdict = verdicts.entry(invoice.channel_count);
            *verdict.or_insert_with(|| invoice.excludes_all_channels(scope))
                && self.is_open(**id, scope.now.monotonic)
        });
        for id in Vec::from_iter(unpayable.map(|(id, _)| *id)) {
            self.stop_taking_locks(id);
        }
    }

    fn excludes_channel(&self, scope: &Scope<'_>, id: InvoiceId, channel: ChannelId) -> bool {
        let id = Some(id).filter(|id| self.is_open(*id, scope.now.monotonic));
        let invoice = id.and_then(|id| self.unfinished.get(&id));
        invoice.is_some_and(|invoice| invoice.excludes_channel(scope, channel))
    }

    /// Why the invoice of `terms`, if they name one, takes no new lock of their payment. It holds
    /// locks of one payment at a time, so two payers never both commit.
    pub fn check_new_lock(
        &self,
        scope: &Scope<'_>,
        terms: &Terms,
    ) -> Result<Option<ReleaseCause>, StoreError> {
        let Some(id) = terms.invoice_id else { return Ok(None) };
        let (record, payment) = (load_record(scope, id)?, Some((terms.payer, terms.payment_id)));
        Ok(self.check_new_payment(scope, (id, record.as_ref()), terms.amount, payment))
    }

    /// Why invoice `id` would take no lock of a new payment of `amount`. Anyone may ask, so the answer
    /// for an id without a record does not depend on the state of the history.
    pub fn check_quote(
        &self,
        scope: &Scope<'_>,
        id: InvoiceId,
        amount: Amount,
    ) -> Result<Option<ReleaseCause>, StoreError> {
        Ok(match load_record(scope, id)? {
            Some(record) => self.check_new_payment(scope, (id, Some(&record)), amount, None),
            None => Some(ReleaseCause::InvoiceUnknown),
        })
    }

    /// The test that locks and quotes share. `payment` is absent if it has not started.
    fn check_new_payment(
        &self,
        scope: &Scope<'_>,
        (id, record): (InvoiceId, Option<&InvoiceRecord>),
        amount: Amount,
        payment: Option<PaymentKey>,
    ) -> Option<ReleaseCause> {
        if let Some(cause) = record.and_then(|record| check_record(record, amount, payment)) {
            return Some(cause);
        }
        let is_held = self.has_other_holder(id, payment);
        if self.is_open(id, scope.now.monotonic) {
            return is_held.then_some(ReleaseCause::InvoiceTaken);
        }
        let (history_verifier, sales) =
            (&scope.services.history_verifier, HistoryScope::Received(None));
        let has_record_of_all = history_verifier.confirm_unpaid(sales, BootIndex::MIN).is_ok();
        let is_unverified = self.unfinished.get(&id).is_some_and(|invoice| {
            invoice.witness.is_none()
                && history_verifier.confirm_unpaid(sales, invoice.boot).is_err()
        });
        Some(match record.map(|record| record.state) {
            Some(InvoiceState::Cancelling) => ReleaseCause::InvoiceCancelled,
            _ if is_held => ReleaseCause::InvoiceTaken,
            Some(InvoiceState::Unknown) => ReleaseCause::InvoiceUnknown,
            Some(_) if is_unverified => ReleaseCause::InvoiceUnknown,
            None if !has_record_of_all => ReleaseCause::InvoiceUnknown,
            _ => ReleaseCause::InvalidInvoice,
        })
    }

    /// Why the stored invoice of `terms` forbids their payment even if that is committed.
    pub fn check_commit(
        &self,
        scope: &Scope<'_>,
        terms: &Terms,
    ) -> Result<Option<ReleaseCause>, StoreError> {
        let record = terms.invoice_id.map(|id| load_record(scope, id)).transpose()?;
        let payment = Some((terms.payer, terms.payment_id));
        Ok(record.flatten().and_then(|record| check_record(&record, terms.amount, payment)))
    }

    /// Whether a payment other than that of `terms` may still pay their invoice.
    pub fn is_held_by_other(&self, terms: &Terms) -> bool {
        let payment = Some((terms.payer, terms.payment_id));
        terms.invoice_id.is_some_and(|id| self.has_other_holder(id, payment))
    }

    fn has_other_holder(&self, id: InvoiceId, payment: Option<PaymentKey>) -> bool {
        self.holds.get(&id).is_some_and(|holds| holds.values().any(|key| Some(*key) != payment))
    }

    /// Notes whether `hold` may still pay the invoice of `terms`.
    pub(super) fn set_hold(&mut self, terms: &Terms, hold: Hold, is_held: bool) {
        let Some(id) = terms.invoice_id else { return };
        let holds = self.holds.entry(id).or_default();
        if is_held {
            holds.insert(hold, (terms.payer, terms.payment_id));
        } else if holds.remove(&hold).is_some() {
            self.changed.insert(id);
        }
        if holds.is_empty() {
            self.holds.remove(&id);
        }
    }

    /// Marks the invoice of `terms` as taken by their payment, and returns its memo. A record that
    /// was lost with the disk is rebuilt from the terms.
    pub fn take(&mut self, scope: &mut Scope<'_>, terms: &Terms) -> Result<String, StoreError> {
        let Some(id) = terms.invoice_id else { return Ok(String::new()) };
        let mut record = load_record(scope, id)?.unwrap_or_else(|| InvoiceRecord {
            state: InvoiceState::Unknown,
            ..self.add_record(scope, id, terms.amount, String::new(), Duration::ZERO)
        });
        if record.taken_by.is_none() && record.amount == terms.amount {
            if self.is_open(id, scope.now.monotonic) {
                scope.services.record_new_sale(terms);
            }
            record.taken_by = Some((terms.payer, terms.payment_id));
            scope.services.outbox.put(Key::Invoice(id), &record);
            self.stop_taking_locks(id);
            self.unfinished.entry(id).and_modify(|invoice| invoice.record = record.clone());
        }
        Ok(record.memo)
    }

    /// Forgets the invoice of `terms`, whose payment is paid, and returns its memo.
    pub fn mark_paid(
        &mut self,
        scope: &mut Scope<'_>,
        terms: &Terms,
    ) -> Result<String, StoreError> {
        let memo = self.take(scope, terms)?;
        if let Some(id) = terms.invoice_id {
            let taken_by = self.unfinished.get(&id).and_then(|invoice| invoice.record.taken_by);
            if taken_by == Some((terms.payer, terms.payment_id)) {
                self.remove(scope.services, id);
            }
            self.changed.insert(id);
        }
        Ok(memo)
    }

    /// Makes invoice `id` take no new lock, unless it has expired. Returns the locks that hold it.
    pub fn cancel(&mut self, scope: &mut Scope<'_>, id: InvoiceId) -> Vec<LockReference> {
        self.stop_taking_locks(id);
        let Some(invoice) = self.unfinished.get_mut(&id) else { return Vec::new() };
        invoice.record.state = InvoiceState::Cancelling;
        scope.services.outbox.put(Key::Invoice(id), &invoice.record);
        let holds = self.holds.get(&id).into_iter().flat_map(BTreeMap::keys);
        holds
            .filter_map(|hold| if let Hold::Lock(lock) = hold { Some(*lock) } else { None })
            .collect()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.expiries.get_next()
    }

    /// Makes the invoices whose lifetime has ended take no new lock.
    pub fn expire(&mut self, now: Instant) {
        while let Some(id) = self.expiries.pop_due(now) {
            self.stop_taking_locks(id);
        }
    }

    fn stop_taking_locks(&mut self, id: InvoiceId) {
        self.expiries.set(id, None);
        self.changed.insert(id);
    }

    /// Makes the invoices that wait for the answer of `funder` unknown, since it cannot give one (V15h). They stay in
    /// the stored index, because this store may have lost no history.
    pub fn mark_unknown(&mut self, services: &mut Services, funder: Source) {
        let mut boots = self.unverified_boots.clone();
        boots.retain(|boot| services.history_verifier.awaits_reservation(funder, *boot));
        if boots.is_empty() {
            return;
        }
        self.unverified_boots.retain(|boot| !boots.contains(boot));
        let waiting = self.unfinished.iter().filter(|(_, invoice)| boots.contains(&invoice.boot));
        for (id, boot) in Vec::from_iter(waiting.map(|(id, invoice)| (*id, Some(invoice.boot)))) {
            self.finish(services, id, InvoiceState::Unknown);
            services.outbox.put(Key::UnfinishedInvoice(id), &InvoiceMetadata { id, boot });
            self.changed.insert(id);
        }
    }

    /// Stores the outcome of each invoice that nothing can pay any more, and announces the changes.
    /// It runs before every commit, so a loss of history is stored with the invoices it concerns.
    pub fn finish_changed(&mut self, services: &mut Services) {
        for boot in std::mem::take(&mut self.unverified_boots) {
            let verdict =
                services.history_verifier.confirm_unpaid(HistoryScope::Received(None), boot);
            if verdict == Err(HistoryState::Unverified) {
                self.unverified_boots.insert(boot);
                continue;
            }
            let created = self.unfinished.iter().filter(|(_, invoice)| invoice.boot == boot);
            for id in Vec::from_iter(created.map(|(id, _)| *id)) {
                match verdict {
                    Ok(witness) => {
                        _ = self.unfinished.entry(id).and_modify(|it| it.witness = Some(witness))
                    }
                    Err(_) => self.finish(services, id, InvoiceState::Unknown),
                }
                self.changed.insert(id);
            }
        }
        for id in std::mem::take(&mut self.changed) {
            if self.expiries.get(id).is_some() {
                continue;
            }
            if let Some(UnfinishedInvoice { record, witness: Some(witness), .. }) =
                self.unfinished.get(&id)
                && !self.holds.contains_key(&id)
            {
                let state = match record.state {
                    InvoiceState::Cancelling => InvoiceState::Cancelled(*witness),
                    _ => InvoiceState::Expired(*witness),
                };
                self.finish(services, id, state);
            }
            services.outbox.push(Effect::Invoice(id));
        }
    }

    fn finish(&mut self, services: &mut Services, id: InvoiceId, state: InvoiceState) {
        let record = self.remove(services, id);
        if matches!(state, InvoiceState::Unknown) {
            self.unknown.insert(record.sequence, id);
        }
        services.outbox.put(Key::Invoice(id), &InvoiceRecord { state, ..record });
    }

    fn remove(&mut self, services: &mut Services, id: InvoiceId) -> InvoiceRecord {
        let invoice = self.unfinished.remove(&id).expect("the invoice is unfinished");
        services.outbox.delete(Key::UnfinishedInvoice(id));
        invoice.record
    }
}

/// Why `record` forbids `payment` of `amount`, even if that is committed.
fn check_record(
    record: &InvoiceRecord,
    amount: Amount,
    payment: Option<PaymentKey>,
) -> Option<ReleaseCause> {
    match record.state {
        InvoiceState::Cancelled(_) => Some(ReleaseCause::InvoiceCancelled),
        InvoiceState::Expired(_) => Some(ReleaseCause::InvalidInvoice),
        _ if record.taken_by.is_some_and(|key| Some(key) != payment) => {
            Some(ReleaseCause::InvoiceTaken)
        }
        _ => (record.amount != amount).then_some(ReleaseCause::InvalidInvoice),
    }
}

fn load_record(scope: &Scope<'_>, id: InvoiceId) -> Result<Option<InvoiceRecord>, StoreError> {
    scope.load(Key::Invoice(id))
}

fn list_ids(
    store: &dyn Store,
    before: Option<u64>,
    limit: usize,
) -> Result<Vec<InvoiceId>, StoreError> {
    let end = Key::for_invoice_order(before.unwrap_or(u64::MAX), FIRST_ID);
    scan_records(store, Key::for_invoice_order(0, FIRST_ID), end, limit)
}
