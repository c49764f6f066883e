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
/** A refusal is checked again at this interval, since a device may have come into reach. */
const QUOTE_RETRY_DELAY_MS = 5000;

/**
 * Returns the most that one payment to `payeeKey` can deliver now.
 * @param {Funds} funds
 * @param {string} payeeKey
 */
function findPayableCents({ payable_cents, peers }, payeeKey) {
  const peer = peers.find(({ key, takes_vouchers }) => key === payeeKey && takes_vouchers);
  return Math.max(payable_cents, peer?.reserved_cents ?? 0);
}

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
  /** @type {[Target, Funds, Payment[]]} */
  const [target, funds, activePayments] = await Promise.all([
    callApi("/v1/decode", signal, { text }),
    callApi("/v1/funds", signal),
    callApi("/v1/payments", signal),
  ]);
  // Read second, so that a payment that ends meanwhile is in at least one of the two lists.
  /** @type {HistoryPage} */
  const { entries } = await callApi("/v1/history", signal);
  if (refund) {
    const { amount_cents, memo, payment } = refund;
    Object.assign(target, { amount_cents, memo, payment });
  }
  const peer = funds.peers.find(({ key }) => key === target.payee_key);
  const reservedCents = peer?.reserved_cents ?? 0;
  const payableCents = findPayableCents(funds, target.payee_key);
  return {
    reservedCents,
    payableCents,
    source,
    text,
    refund,
    amountCents,
    target,
    funds,
    activePayments,
    entries,
  };
}

/**
 * Returns the known reasons why this may pay for the same thing twice.
 * @param {Order} order
 */
function listWarnings({ refund, target, funds, activePayments, entries }) {
  const warnings = [...(refund?.warnings ?? [])];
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
      funds.time - entry.time < RECENT_PAYMENT_S,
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
 * @param {OrderActions} actions
 * @param {AbortSignal} signal
 * @returns {Child[]}
 */
export function createConfirmation(order, { pay, reserve, leave }, signal) {
  const { text, target, funds } = order;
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
  const payableSlot = createElement("span", {}, formatAmount(order.payableCents));
  const summary = createCard(
    "centered",
    target.amount_cents !== null && createText(formatAmount(target.amount_cents), "amount"),
    createText(target.memo),
    createRow("To", createBadge(target.payee_key, target.payee)),
    order.reservedCents > 0 &&
      createRow("Reserved at this payee", formatAmount(order.reservedCents)),
    createRow("Can be paid now", payableSlot),
  );
  const form = createPaymentForm(order, payableSlot, pay, signal);
  if (target.expires_at !== null && target.expires_at < funds.time) {
    const time = formatTime(target.expires_at);
    return [
      createCard("failure", `This invoice expired at ${time}. Ask the payee for a new one.`),
      summary,
      createButton("New payment", leave),
      createElement(
        "details",
        {},
        createElement("summary", {}, "One of the clocks is wrong"),
        form,
      ),
    ];
  }
  return [
    summary,
    ...createWarningCards(listWarnings(order)),
    form,
    createButton("Cancel", leave),
    target.amount_cents === null && createPayeeEditor(text, target.payee_key, signal, leave),
    !order.refund && createReservationForm(reserve),
  ];
}

function createPaymentId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {Order} order
 * @param {HTMLElement} payableSlot Shows the most that can be paid.
 * @param {(request: PayRequest) => void} pay
 * @param {AbortSignal} signal
 */
function createPaymentForm(
  { text, refund, target, amountCents, payableCents },
  payableSlot,
  pay,
  signal,
) {
  const amount = createAmountInput("amount", true);
  amount.value = amountCents === null ? "" : formatAmount(amountCents);
  const maxFee = createAmountInput("max_fee", false);
  maxFee.placeholder = "The fee above";
  const range = { type: "number", min: "1", max: "86400", required: true };
  const timeout = createElement("input", { ...range, name: "timeout", value: "30" });
  const readAmounts = () => ({
    amount_cents: target.amount_cents ?? parseAmount(amount.value),
    max_fee_cents: maxFee.value ? parseAmount(maxFee.value) : null,
  });
  const totalSlot = createElement("div", {});
  /** @param {string} fee @param {string} total */
  const showFee = (fee, total) => {
    setChildren(totalSlot, createRow("Relay fee", fee), createRow("Total", total));
    Object.assign(button, { className: "", textContent: "Pay now" });
  };
  /** @param {string} cause */
  const showRefusal = (cause) => {
    setChildren(totalSlot, createCard("failure", `This payment would fail. ${cause}`));
    Object.assign(button, { className: "secondary", textContent: "Try anyway" });
  };
  let updateCount = 0;
  // What the balance says is shown at once, and the node's quote when it has one.
  const showTotal = async () => {
    const updateIndex = ++updateCount;
    showFee("–", "–");
    const amounts = readAmounts();
    const cents = amounts.amount_cents;
    const limitCents = amounts.max_fee_cents ?? Math.max(Math.floor(cents / 20), 50);
    if (cents > payableCents) {
      showRefusal(`${formatAmount(payableCents)} can be paid now.`);
    } else {
      showFee(`at most ${formatAmount(limitCents)}`, `at most ${formatAmount(cents + limitCents)}`);
    }
    await sleep(signal, updateIndex > 1 ? QUOTE_DELAY_MS : 0);
    while (updateIndex === updateCount) {
      /** @type {Quote} */
      const quote = await callApi(QUOTE_PATH, signal, { target: text, ...amounts });
      if (updateIndex !== updateCount) {
        return;
      }
      if (quote.failure) {
        showRefusal(quote.failure.message);
      } else {
        showFee(formatAmount(quote.fee_cents), formatAmount(cents + quote.fee_cents));
      }
      payableCents = findPayableCents(await callApi("/v1/funds", signal), target.payee_key);
      payableSlot.textContent = formatAmount(payableCents);
      if (!quote.failure) {
        return;
      }
      await sleep(signal, QUOTE_RETRY_DELAY_MS);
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
      // A refund's id is derived, so it may have been used.
      is_first: !refund,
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
  const button = /** @type {HTMLButtonElement} */ (form.lastElementChild);
  form.addEventListener("input", updateTotal);
  updateTotal();
  return form;
}
