// What the payer sees and chooses before a payment.

import { callApi, QUOTE_PATH, sleep } from "./api.js";
import { createAmountInput, createButton, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createRow,
  createText,
  createWarningCards,
  setChildren,
} from "./dom.js";
import { formatAmount, formatTime, parseAmount } from "./format.js";
import { createBadge, createPayeeEditor } from "./payees.js";
import { createPaymentCard } from "./payment.js";
import { createReservationForm } from "./reservations.js";

/** How long after a payment another one to the same payee gets a warning. */
const RECENT_PAYMENT_S = 300;
/** How long the amount must stay unchanged before the page asks for its fee. */
const QUOTE_DELAY_MS = 300;

/**
 * @param {string} source An invoice, an address, or the receipt of a payment to refund.
 * @param {number | null} amountCents The amount to propose for an address.
 * @param {AbortSignal} signal
 * @returns {Promise<Order>}
 */
export async function loadOrder(source, amountCents, signal) {
  /** @type {Refund | null} */
  const refund = /^\s*(meshpay:\/*)?mpr1/i.test(source)
    ? await callApi("/v1/refunds", signal, { text: source })
    : null;
  const text = refund?.target ?? source;
  /** @type {[Target, Info, Payment[], Reservation[]]} */
  const [target, info, activePayments, reservations] = await Promise.all([
    callApi("/v1/decode", signal, { text }),
    callApi("/v1/info", signal),
    callApi("/v1/payments", signal),
    callApi("/v1/reservations", signal),
  ]);
  // Read second, so that a payment that ends meanwhile is in at least one of the two lists.
  /** @type {HistoryPage} */
  const { entries } = await callApi("/v1/history", signal);
  if (refund) {
    const { amount_cents, memo, payment } = refund;
    Object.assign(target, { amount_cents, memo, payment });
  }
  const own = reservations.filter((it) => it.is_outgoing && it.peer_key === target.payee_key);
  const reservedCents = Math.max(0, ...own.map((reservation) => reservation.available_cents));
  return {
    reservedCents,
    source,
    text,
    refund,
    amountCents,
    target,
    info,
    activePayments,
    entries,
  };
}

/**
 * Returns the known reasons why paying may fail, or may pay for the same thing twice.
 * @param {Order} order
 */
function listWarnings({ reservedCents, refund, target, info, activePayments, entries }) {
  const warnings = [...info.warnings, ...(refund?.warnings ?? [])];
  const sendableCents = info.balance.max_sendable_cents + info.balance.releasable_cents;
  if ((target.amount_cents ?? 0) > Math.max(sendableCents, reservedCents)) {
    warnings.push("This is more than you can send now.");
  }
  /** @param {number} cents */
  const isLikeAmount = (cents) => (target.amount_cents ?? cents) === cents;
  const active = activePayments.find(
    (payment) => payment.payee_key === target.payee_key && isLikeAmount(payment.amount_cents),
  );
  const recent = entries.find(
    (entry) =>
      entry.kind === "sent" &&
      entry.counterparty_key === target.payee_key &&
      isLikeAmount(entry.amount_cents) &&
      info.time - entry.time < RECENT_PAYMENT_S,
  );
  if (active) {
    const amount = formatAmount(active.amount_cents);
    warnings.push(`Your payment of ${amount} to this payee is still running. This is another.`);
  } else if (recent) {
    const [amount, time] = [formatAmount(recent.amount_cents), formatTime(recent.time)];
    warnings.push(`You paid this payee ${amount} at ${time}. This is another payment.`);
  }
  return warnings;
}

/**
 * @param {Order} order
 * @param {(request: PayRequest) => void} pay
 * @param {() => void} leave
 * @param {AbortSignal} signal
 * @returns {Child[]}
 */
export function createConfirmation(order, pay, leave, signal) {
  const { text, target, info } = order;
  if (target.payment) {
    const time = formatTime(target.payment.created_at);
    const verb = target.payment.status === "saved" ? "paid" : "began to pay";
    const object = order.refund ? "this refund" : "this";
    return [
      createCard("advice", `You ${verb} ${object} at ${time}. Do not pay it again.`),
      createPaymentCard(target.payment, signal),
      createButton("New payment", leave),
    ];
  }
  const summary = createCard(
    "centered",
    target.amount_cents !== null && createText(formatAmount(target.amount_cents), "amount"),
    createText(target.memo),
    createRow("To", createBadge(target.payee_key, target.payee)),
    order.reservedCents > 0 &&
      createRow("Reserved at this payee", formatAmount(order.reservedCents)),
    createRow("You can send up to", formatAmount(info.balance.max_sendable_cents)),
  );
  return [
    summary,
    ...createWarningCards(listWarnings(order)),
    createPaymentForm(order, pay, signal),
    createButton("Cancel", leave),
    target.amount_cents === null && createPayeeEditor(text, target.payee_key, signal, leave),
    !order.refund && createReservationForm(text),
  ];
}

function createPaymentId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {Order} order
 * @param {(request: PayRequest) => void} pay
 * @param {AbortSignal} signal
 */
function createPaymentForm({ text, refund, target, amountCents, reservedCents }, pay, signal) {
  const amount = createAmountInput("amount", true);
  amount.value = amountCents === null ? "" : formatAmount(amountCents);
  const maxFee = createAmountInput("max_fee", false);
  maxFee.placeholder = "5% of the amount, at least 0.50";
  const range = { type: "number", min: "1", max: "86400", required: true };
  const timeout = createElement("input", { ...range, name: "timeout", value: "30" });
  const readAmounts = () => {
    const amount_cents = target.amount_cents ?? parseAmount(amount.value);
    const defaultFeeCents = Math.max(Math.floor(amount_cents / 20), 50);
    return {
      amount_cents,
      max_fee_cents: maxFee.value ? parseAmount(maxFee.value) : defaultFeeCents,
    };
  };
  const totalSlot = createElement("div", {});
  let updateCount = 0;
  // The limit is shown at once, and the quote when the node has one. Neither moves the button.
  const showTotal = async () => {
    const updateIndex = ++updateCount;
    /** @param {string} fee @param {string} total */
    const show = (fee, total) =>
      setChildren(totalSlot, createRow("Relay fee", fee), createRow("Total", total));
    show("–", "–");
    const { amount_cents, max_fee_cents } = readAmounts();
    show(
      `at most ${formatAmount(max_fee_cents)}`,
      `at most ${formatAmount(amount_cents + max_fee_cents)}`,
    );
    // A quote searches for a route, which a reservation makes needless.
    if (amount_cents > reservedCents) {
      await sleep(signal, QUOTE_DELAY_MS);
      /** @type {{ fee_cents: number, failure: Failure | null } | false} */
      const quote =
        updateIndex === updateCount &&
        (await callApi(QUOTE_PATH, signal, { target: text, amount_cents }));
      if (quote && !quote.failure && updateIndex === updateCount) {
        const fee = `${formatAmount(quote.fee_cents)} (limit ${formatAmount(max_fee_cents)})`;
        show(fee, formatAmount(amount_cents + quote.fee_cents));
      }
    }
  };
  // An invalid amount is reported when the form is submitted, and a quote is optional.
  const updateTotal = () => showTotal().catch(() => {});
  const submit = async () =>
    pay({
      id: refund?.id ?? createPaymentId(),
      memo: refund?.memo ?? null,
      target: text,
      ...readAmounts(),
      timeout_ms: timeout.valueAsNumber * 1000,
      sent_at_ms: Date.now(),
      is_repeat: false,
      // A refund's id is derived, so only a payer that confirms despite a warning vouches for it.
      is_first: !refund || refund.warnings.length > 0,
      wait: "none",
    });
  const options = createElement(
    "details",
    {},
    createElement("summary", {}, "Fee and timeout"),
    createElement("label", {}, "Highest relay fee", maxFee),
    createElement("label", {}, "Timeout in seconds", timeout),
  );
  const amountField = target.amount_cents === null && createElement("label", {}, "Amount", amount);
  const form = createForm("Pay now", submit, amountField, totalSlot, options);
  form.addEventListener("input", updateTotal);
  updateTotal();
  return form;
}
