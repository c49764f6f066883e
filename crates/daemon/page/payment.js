// Shows the status of one payment.

import { callApi } from "./api.js";
import { createCodeDisclosure } from "./codes.js";
import { createCard, createRow, createText } from "./dom.js";
import { formatAmount, formatTime } from "./format.js";
import { createBadge, formatNode } from "./payees.js";
import { paymentTracker } from "./results.js";

/** The class, the headline and the explanation of each status. */
const STATUS_TEXTS = {
  pending: ["pending", "Paying…", "Looking for a route to the payee."],
  recovering: [
    "pending",
    "Checking…",
    "The payment was interrupted, and this device asks the payee how it ended. Do not pay again.",
  ],
  committed: [
    "pending",
    "On its way",
    "The payment has left, and the receipt has not arrived yet. Do not pay again.",
  ],
  unknown: [
    "unknown",
    "Not known",
    "This wallet has lost history. Ask the payee before you pay again.",
  ],
  saved: ["success", "Paid", "You hold the payee's signed receipt."],
  failed: ["failure", "Not paid", "Nothing is paid. Any funds locked for it return by themselves."],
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
  const [className, headline, explanation] = STATUS_TEXTS[payment.status];
  const { failure, receipt, fee_cents } = payment;
  // The node's remedy may be for a client that chooses its ids. The page draws a new one.
  const remedy = failure?.reason === "interrupted" ? "Pay again." : failure?.remedy;
  return createCard(
    "centered",
    createText(headline, `verdict ${className}`),
    createText(formatAmount(payment.amount_cents), "amount"),
    createText(payment.memo),
    createRow("To", createBadge(payment.payee_key, payment.payee)),
    createRow("Time", formatTime(payment.created_at)),
    fee_cents !== null && createRow("Relay fee", formatAmount(fee_cents)),
    payment.hub_reservation_id !== null && createRow("Through hub", payment.path[0]),
    failure && createCard("failure", failure.message),
    failure && createCard("advice", `What to do: ${remedy}`),
    createText(explanation, "muted"),
    receipt && createCodeDisclosure("Receipt", receipt, signal),
  );
}

/**
 * Returns the payments in progress, and those that have ended since this tab showed them undecided.
 * @param {AbortSignal} signal
 */
export async function loadPayments(signal) {
  /** @type {Payment[]} */
  const active = await callApi("/v1/payments", signal);
  // A pending payment ends by its deadline, and a batch has many.
  for (const { id } of active.filter(({ status }) => status !== "pending")) {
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
  return paymentTracker.createResultSlot("Payments that have ended", (/** @type {Payment} */ it) =>
    createPaymentCard(it, signal),
  );
}

/** @param {Payment} payment A final or unknown payment. */
export function createResultNotice(payment) {
  const amount = formatAmount(payment.amount_cents);
  const payee = formatNode(payment.payee_key, payment.payee);
  const subject = `Your last payment: ${amount} to ${payee} at ${formatTime(payment.created_at)}.`;
  if (payment.status === "unknown") {
    return createCard("warning", `${subject} ${STATUS_TEXTS.unknown[2]}`);
  }
  return payment.failure
    ? createCard("failure", `${subject} It was not paid. ${payment.failure.message}`)
    : createCard("success", `${subject} It is paid.`);
}
