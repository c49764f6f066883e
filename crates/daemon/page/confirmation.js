// What the payer sees and chooses before a payment.

import { callApi, QUOTE_PATH, sleep, watchData } from "./api.js";
import { createAmountInput, createButton, createForm } from "./controls.js";
import {
  createCard,
  createDiagnosis,
  createElement,
  createErrorCard,
  createRow,
  createSlot,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, parseAmount } from "./format.js";
import { translate } from "./language.js";
import { createFailureCard, createWarningCards } from "./messages.js";
import { findPayableCents, hasRunningRequest, listWarnings, refreshOrder } from "./order.js";
import { createBadge, createPayeeEditor } from "./payees.js";
import { createPaymentCard, isFinal } from "./payment.js";
import { createReservationForm } from "./reservations.js";
import { createRandomId } from "./signature.js";

/** How long the amount must stay unchanged before the page asks for its fee. */
const QUOTE_DELAY_MS = 300;
/** A refusal is checked again at this interval, since a device may have come into reach. */
const QUOTE_RETRY_DELAY_MS = 5000;

const MAX_TIMEOUT_S = 86_400;

/**
 * The browser's own check of a field says nothing while the field is folded away.
 * @param {string} text Seconds.
 */
function parseTimeoutMs(text) {
  const timeoutS = Number(text);
  if (!Number.isInteger(timeoutS) || timeoutS < 1 || timeoutS > MAX_TIMEOUT_S) {
    throw new Error(translate("error.timeout", { max_count: MAX_TIMEOUT_S }));
  }
  return timeoutS * 1000;
}

/**
 * Returns the cents in the amount field of `form`, or `null` if it has none or no valid amount.
 * @param {HTMLFormElement} form
 */
function readTypedAmount(form) {
  try {
    return parseAmount(String(new FormData(form).get("amount")));
  } catch {
    return null;
  }
}

/**
 * Says what the balance shows, until the node's quote has the exact cause.
 * @param {number} amountCents
 * @param {number} payableCents
 * @param {number} reservedCents
 */
function describeShortage(amountCents, payableCents, reservedCents) {
  if (payableCents === 0) {
    return translate("node.nothing_payable");
  }
  return reservedCents === payableCents
    ? translate("node.reservation_short", { missing_cents: amountCents - payableCents })
    : translate("node.payable_limit", { payable_cents: payableCents });
}

/**
 * Returns an element that follows the status of an earlier payment of the same invoice or refund.
 * @param {Payment} earlier
 * @param {boolean} isRefund
 * @param {AbortSignal} signal
 */
function createEarlierPayment(earlier, isRefund, signal) {
  const slot = createSlot((/** @type {Payment} */ payment) => {
    const key = `earlier.${payment.status === "saved" ? "paid" : "begun"}${isRefund ? "_refund" : ""}`;
    return [
      payment.status !== "failed" &&
        createCard("advice", translate(key, { time: payment.created_at })),
      createPaymentCard(payment, signal),
    ];
  });
  slot.showData(earlier);
  if (!isFinal(earlier)) {
    watchData(() => callApi(`/v1/payments/${earlier.id}`, signal), slot.showData, signal).catch(
      (error) => slot.element.prepend(createErrorCard(error)),
    );
  }
  return slot.element;
}

/**
 * Returns an element with the warnings of `order`, which follow the requests that they name.
 * @param {Order} order
 * @param {AbortSignal} signal
 */
function createWarnings(order, signal) {
  const slot = createSlot(createWarningCards);
  const followRequests = async () => {
    for (let current = order; ; current = await refreshOrder(current).catch(() => current)) {
      slot.showData(listWarnings(current));
      if (!hasRunningRequest(current)) {
        return;
      }
      await sleep(signal);
    }
  };
  // It throws only when the screen is replaced.
  followRequests().catch(() => {});
  return slot.element;
}

/**
 * @param {Order} order
 * @param {OrderActions} actions
 * @param {AbortSignal} signal
 * @returns {Child[]}
 */
export function createConfirmation(order, { pay, reserve, reload, leave }, signal) {
  const { target, funds } = order;
  if (target.payment) {
    return [
      createEarlierPayment(target.payment, order.refund !== null, signal),
      createButton(translate("pay.new_payment"), leave),
    ];
  }
  const payableSlot = createElement("span", {}, formatAmount(order.payableCents));
  const summary = createCard(
    "centered",
    target.amount_cents !== null && createText(formatAmount(target.amount_cents), "amount"),
    createText(target.memo),
    createRow(translate("payment.to"), createBadge(target.payee_key, target.payee)),
    order.reservedCents > 0 &&
      createRow(translate("confirmation.reserved"), formatAmount(order.reservedCents)),
    createRow(translate("confirmation.payable"), payableSlot),
  );
  const form = createPaymentForm(order, payableSlot, pay, signal);
  if (target.expires_at !== null && target.expires_at < funds.time) {
    return [
      createCard("failure", translate("confirmation.expired", { time: target.expires_at })),
      summary,
      createButton(translate("pay.new_payment"), leave),
      createElement(
        "details",
        {},
        createElement("summary", {}, translate("confirmation.wrong_clock")),
        form,
      ),
    ];
  }
  return [
    summary,
    createWarnings(order, signal),
    form,
    createButton(translate("common.cancel"), leave),
    !order.refund &&
      createPayeeEditor(target, signal, (isSaved) =>
        isSaved ? reload(readTypedAmount(form)) : leave(),
      ),
    !order.refund && createReservationForm(reserve, false),
    !order.refund && target.amount_cents === null && createReservationForm(reserve, true),
    createDiagnosis(`Short address ${target.payee}, key ${target.payee_key}`),
  ];
}

/**
 * @param {Order} order
 * @param {HTMLElement} payableSlot Shows the most that can be paid.
 * @param {(request: PayRequest) => void} pay
 * @param {AbortSignal} signal
 */
function createPaymentForm(
  { text, refund, target, amountCents, payableCents, reservedCents },
  payableSlot,
  pay,
  signal,
) {
  const amount = createAmountInput("amount", true);
  amount.value = amountCents === null ? "" : formatAmount(amountCents);
  const maxFee = createAmountInput("max_fee", false);
  maxFee.placeholder = translate("confirmation.default_fee");
  const timeout = createElement("input", { name: "timeout", inputMode: "numeric", value: "30" });
  /** @param {number | null} defaultFeeCents */
  const readAmounts = (defaultFeeCents) => ({
    amount_cents: target.amount_cents ?? parseAmount(amount.value),
    max_fee_cents: maxFee.value ? parseAmount(maxFee.value) : defaultFeeCents,
  });
  const totalSlot = createElement("div", {});
  /** @param {string} fee @param {string} total */
  const showFee = (fee, total) => {
    setChildren(
      totalSlot,
      createRow(translate("payment.fee"), fee),
      createRow(translate("confirmation.total"), total),
    );
    Object.assign(button, { className: "", textContent: translate("confirmation.pay_now") });
  };
  const headline = createText(translate("confirmation.would_fail"), "muted");
  /** @param {HTMLElement} card */
  const showRefusal = (card) => {
    setChildren(totalSlot, card);
    Object.assign(button, {
      className: "secondary",
      textContent: translate("confirmation.try_anyway"),
    });
  };
  let updateCount = 0;
  /** @type {number | null} The quoted fee that the form shows. */
  let shownFeeCents = null;
  // What the balance says is shown at once, and the node's quote when it has one.
  const showTotal = async () => {
    const updateIndex = ++updateCount;
    shownFeeCents = null;
    showFee("–", "–");
    const amounts = readAmounts(null);
    const cents = amounts.amount_cents;
    if (cents === 0) {
      return showRefusal(createCard("failure", translate("error.zero_amount")));
    }
    const limitCents = amounts.max_fee_cents ?? Math.max(Math.floor(cents / 20), 50);
    if (cents > payableCents) {
      const cause = describeShortage(cents, payableCents, reservedCents);
      const nextStep = createText(
        translate(payableCents > 0 ? "node.pay_less_or_later" : "node.pay_again_later"),
        "next-step",
      );
      showRefusal(createCard("failure", headline, createText(cause), nextStep));
    } else {
      showFee(
        translate("confirmation.at_most", { amount_cents: limitCents }),
        translate("confirmation.at_most", { amount_cents: cents + limitCents }),
      );
    }
    await sleep(signal, updateIndex > 1 ? QUOTE_DELAY_MS : 0);
    while (updateIndex === updateCount) {
      /** @type {Quote} */
      const quote = await callApi(QUOTE_PATH, signal, { target: text, ...amounts });
      if (updateIndex !== updateCount) {
        return;
      }
      if (quote.failure) {
        showRefusal(createFailureCard(quote.failure, headline));
      } else {
        shownFeeCents = quote.fee_cents;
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
      id: refund?.id ?? createRandomId(),
      memo: refund?.memo ?? null,
      target: text,
      ...readAmounts(shownFeeCents),
      timeout_ms: parseTimeoutMs(timeout.value),
      sent_at_ms: Date.now(),
      is_repeat: false,
      // A refund's id is derived, so it may have been used.
      is_first: !refund,
      may_retry: refund !== null,
      wait: "none",
    });
  const options = createElement(
    "details",
    {},
    createElement("summary", {}, translate("confirmation.options")),
    createElement("label", {}, translate("confirmation.max_fee"), maxFee),
    createElement("label", {}, translate("confirmation.timeout"), timeout),
  );
  const amountField =
    target.amount_cents === null && createElement("label", {}, translate("common.amount"), amount);
  const form = createForm(
    translate("confirmation.pay_now"),
    submit,
    amountField,
    totalSlot,
    options,
  );
  const button = /** @type {HTMLButtonElement} */ (form.lastElementChild);
  form.addEventListener("input", updateTotal);
  updateTotal();
  return form;
}
