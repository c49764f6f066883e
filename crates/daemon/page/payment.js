// Shows the status of one payment.

import { callApi } from "./api.js";
import { createCodeDisclosure } from "./codes.js";
import { createCard, createRow, createText } from "./dom.js";
import { formatAmount, formatTime } from "./format.js";
import { translate } from "./language.js";
import { createFailureCard } from "./messages.js";
import { createBadge, formatNode, formatShortAddress } from "./payees.js";
import { paymentTracker } from "./results.js";

const MAX_TRACKED_PENDING_COUNT = 3;

/** The class of each status. */
const STATUS_CLASSES = {
  pending: "pending",
  recovering: "pending",
  committed: "pending",
  unknown: "unknown",
  saved: "success",
  failed: "failure",
};

/** @param {Payment} payment */
export function isFinal({ status }) {
  return ["saved", "failed"].includes(status);
}

/**
 * @param {Payment} payment
 * @param {AbortSignal} signal
 */
export function createPaymentCard(payment, signal) {
  const { status, failure, receipt, fee_cents } = payment;
  return createCard(
    "centered",
    createText(translate(`payment.status.${status}`), `verdict ${STATUS_CLASSES[status]}`),
    createText(formatAmount(payment.amount_cents), "amount"),
    createText(payment.memo),
    createRow(translate("payment.to"), createBadge(payment.payee_key, payment.payee)),
    createRow(translate("payment.requested"), formatTime(payment.created_at)),
    fee_cents !== null && createRow(translate("payment.fee"), formatAmount(fee_cents)),
    payment.hub_reservation_id !== null &&
      createRow(translate("payment.hub"), formatShortAddress(payment.path[0])),
    failure && createFailureCard(failure),
    createText(translate(`payment.explanation.${status}`), "muted"),
    receipt && createCodeDisclosure(translate("payment.receipt"), receipt, signal),
  );
}

/**
 * Returns the payments in progress, and those that have ended since this tab showed them undecided.
 * @param {AbortSignal} signal
 */
export async function loadPayments(signal) {
  /** @type {Payment[]} */
  const active = await callApi("/v1/payments", signal);
  // A batch has many pending payments, and reports their results itself.
  const isBatch = active.length > MAX_TRACKED_PENDING_COUNT;
  for (const { id } of active.filter(({ status }) => status !== "pending" || !isBatch)) {
    paymentTracker.addId(id);
  }
  /** @type {Payment[]} */
  const ended = await paymentTracker.loadUnlisted(
    active.map(({ id }) => id),
    (id) => callApi(`/v1/payments/${id}`, signal),
  );
  return { active, ended };
}

/** @param {AbortSignal} signal */
export function createEndedPaymentSlot(signal) {
  return paymentTracker.createResultSlot(translate("payment.ended"), (/** @type {Payment} */ it) =>
    createPaymentCard(it, signal),
  );
}

/** @param {Payment} payment A final or unknown payment. */
export function createResultNotice(payment) {
  const payee = formatNode(payment.payee_key, payment.payee);
  const subject = translate("payment.last", {
    amount_cents: payment.amount_cents,
    payee,
    time: payment.created_at,
  });
  if (payment.status === "unknown") {
    return createCard("warning", `${subject} ${translate("payment.explanation.unknown")}`);
  }
  return payment.failure
    ? createFailureCard(payment.failure, `${subject} ${translate("payment.last_failed")}`)
    : createCard("success", `${subject} ${translate("payment.last_paid")}`);
}
