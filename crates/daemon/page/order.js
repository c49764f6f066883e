// Loads what a confirmation shows, and finds the payments and reservations that it may repeat.

import { ApiError, callApi } from "./api.js";
import { translate } from "./language.js";
import { findPayee, loadPayees, storeClaimedName } from "./payees.js";

/** How long after a payment another one to the same payee gets a warning. */
const RECENT_PAYMENT_S = 300;
const HISTORY_PAGE_SIZE = 1000;
const SPENDING_LOCK_NAME = "spending";

/**
 * Returns the most that one payment to `payeeKey` can deliver now.
 * @param {Funds} funds
 * @param {string} payeeKey
 */
export function findPayableCents({ payable_cents, peers }, payeeKey) {
  return Math.max(payable_cents, peers.find(({ key }) => key === payeeKey)?.payable_cents ?? 0);
}

/**
 * Returns the history entries from `startSequence` on, and at least the recent ones.
 * @param {number} startSequence
 * @param {AbortSignal | null} signal
 */
async function loadEntries(startSequence, signal) {
  const path = `/v1/history?limit=${HISTORY_PAGE_SIZE}`;
  /** @type {HistoryPage} */
  const { entries } = await callApi(`${path}&max_age_s=${RECENT_PAYMENT_S}`, signal);
  let before = entries.at(-1)?.sequence ?? Number.MAX_SAFE_INTEGER;
  while (before > startSequence) {
    /** @type {HistoryPage} */
    const page = await callApi(`${path}&before=${before}`, signal);
    entries.push(...page.entries.filter(({ sequence }) => sequence >= startSequence));
    before = page.next_before ?? 0;
  }
  return entries;
}

/**
 * Returns the refund of `receipt`. With `shown`, it does not wait for the payer: the node has
 * checked that id already, and answers `expired` only if it has no payment of the refund.
 * @param {string} receipt
 * @param {Refund | null} shown The refund of the confirmation.
 * @param {AbortSignal | null} signal
 * @returns {Promise<Refund>}
 */
async function loadRefund(receipt, shown, signal) {
  try {
    return await callApi(`/v1/refunds${shown ? "?timeout_ms=1" : ""}`, signal, { text: receipt });
  } catch (error) {
    if (shown && error instanceof ApiError && error.code === "expired") {
      return shown;
    }
    throw error;
  }
}

/**
 * Returns the fields of an order that another tab or program can change.
 * @param {string} source
 * @param {Refund | null} shownRefund
 * @param {number} startSequence
 * @param {AbortSignal | null} signal
 */
async function loadActivity(source, shownRefund, startSequence, signal) {
  const refund = /^\s*(meshpay:\/*)?mpr1/i.test(source)
    ? await loadRefund(source, shownRefund, signal)
    : null;
  const text = refund?.target ?? source;
  /** @type {[Target, Payment[], Reservation[], Payee[]]} */
  const [target, activePayments, allReservations] = await Promise.all([
    callApi("/v1/decode", signal, { text }),
    callApi("/v1/payments", signal),
    callApi("/v1/reservations", signal),
    loadPayees(signal),
  ]);
  // Read second, so that a payment that ends meanwhile is in at least one of the two lists.
  const entries = await loadEntries(startSequence, signal);
  if (refund) {
    const { amount_cents, memo, payment } = refund;
    Object.assign(target, { amount_cents, memo, payment });
  }
  const reservations = listManualReservations(allReservations, target.payee_key);
  storeClaimedName(target);
  const payeeName = findPayee(target.payee_key)?.name;
  return { text, refund, target, payeeName, activePayments, entries, reservations };
}

/**
 * Returns those of `reservations` that the user has requested at `payeeKey`.
 * @param {Reservation[]} reservations
 * @param {string} payeeKey
 */
export function listManualReservations(reservations, payeeKey) {
  return reservations.filter(
    (it) => it.is_outgoing && !it.is_automatic && it.peer_key === payeeKey,
  );
}

/**
 * @param {string} source An invoice, an address, or the receipt of a payment to refund.
 * @param {number | null} amountCents The amount to propose for an address.
 * @param {AbortSignal} signal
 * @returns {Promise<Order>}
 */
export async function loadOrder(source, amountCents, signal) {
  /** @type {HistoryPage} */
  const newest = await callApi("/v1/history?limit=1", signal);
  const lastEntry = newest.entries.at(0);
  /** @type {[Awaited<ReturnType<typeof loadActivity>>, Funds, Info]} */
  const [activity, funds, info] = await Promise.all([
    loadActivity(source, null, Number.MAX_SAFE_INTEGER, signal),
    callApi("/v1/funds", signal),
    callApi("/v1/info", signal),
  ]);
  const { payee_key } = activity.target;
  if (payee_key === info.key) {
    throw new ApiError("invalid_request", translate("node.error_own_code"));
  }
  const reservedCents = funds.peers.find(({ key }) => key === payee_key)?.reserved_cents ?? 0;
  const payableCents = findPayableCents(funds, payee_key);
  return { ...activity, reservedCents, payableCents, source, amountCents, funds, lastEntry };
}

/**
 * Returns `order` with its current activity, just before a request that spends. Its error is not
 * ambiguous, because that request is not sent yet.
 * @param {Order} order
 * @returns {Promise<Order>}
 */
export async function refreshOrder(order) {
  const { source, refund, lastEntry } = order;
  const startSequence = (lastEntry?.sequence ?? -1) + 1;
  const activity = await loadActivity(source, refund, startSequence, null).catch((error) => {
    throw new ApiError(
      "unavailable",
      translate("order.not_sent", { cause: error.message }),
      error.cause,
    );
  });
  return { ...order, ...activity };
}

/**
 * Throws if the confirmation of `shown` named its payee, and the payee no longer has that name.
 * @param {Order} shown
 * @param {Order} current
 */
export function checkPayeeName({ payeeName }, current) {
  if (payeeName !== undefined && payeeName !== current.payeeName) {
    throw new ApiError("conflict", translate("order.renamed", { name: payeeName }));
  }
}

/**
 * Runs `task` while no other tab is between its `refreshOrder` and the answer to its request.
 * @template T
 * @param {() => Promise<T>} task
 * @returns {Promise<T>}
 */
export function holdSpendingLock(task) {
  return navigator.locks.request(SPENDING_LOCK_NAME, task);
}

/**
 * Returns the running and the recent payments that may be for the same thing as `order`.
 * @param {Order} order
 */
function listSimilarPayments({ target, activePayments, entries }) {
  /** @param {string | null} key @param {number} cents */
  const isSimilar = (key, cents) =>
    key === target.payee_key && (target.amount_cents ?? cents) === cents;
  return {
    active: activePayments.filter((it) => isSimilar(it.payee_key, it.amount_cents)),
    recent: entries.filter(
      (entry) => entry.kind === "sent" && isSimilar(entry.counterparty_key, entry.amount_cents),
    ),
  };
}

/**
 * Returns whether `current` has a similar payment that the confirmation of `shown` lacked.
 * @param {Order} shown
 * @param {Order} current
 */
export function hasNewPayment(shown, current) {
  /** @param {Order} order */
  const listIds = (order) =>
    [order.target.payment, ...Object.values(listSimilarPayments(order)).flat()].map((it) => it?.id);
  const shownIds = listIds(shown);
  // After a restart the node counts old entries as recent. One with an older store lacks `lastEntry`.
  const { sequence, time, id } = shown.lastEntry ?? {};
  const oldIndex = current.entries.findIndex(
    (it) => it.sequence === sequence && it.time === time && it.id === id,
  );
  const entries = oldIndex < 0 ? current.entries : current.entries.slice(0, oldIndex);
  return listIds({ ...current, entries }).some((it) => it && !shownIds.includes(it));
}

/**
 * Returns whether a warning of `order` names a running payment or an opening reservation.
 * @param {Order} order
 */
export function hasRunningRequest(order) {
  return (
    listSimilarPayments(order).active.length > 0 ||
    order.reservations.some(({ phase }) => phase === "opening")
  );
}

/**
 * Returns the known reasons why this may pay or reserve for the same thing twice, or at the wrong payee.
 * @param {Order} order
 */
export function listWarnings(order) {
  /** @type {(Message | string)[]} */
  const warnings = [...(order.refund?.coded_warnings ?? [])];
  const { imitated_name, payee_key } = order.target;
  if (imitated_name && !findPayee(payee_key)) {
    warnings.push(translate("order.imitation", { name: imitated_name }));
  }
  const {
    active: [active],
    recent: [recent],
  } = listSimilarPayments(order);
  if (active) {
    warnings.push(translate("order.running", { amount_cents: active.amount_cents }));
  } else if (recent) {
    warnings.push(
      translate("order.recent", { amount_cents: recent.amount_cents, time: recent.time }),
    );
  }
  for (const { amount_cents } of order.reservations.filter(({ phase }) => phase === "opening")) {
    warnings.push(translate("order.opening", { amount_cents }));
  }
  return warnings;
}
