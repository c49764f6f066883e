// Pays an invoice or an address. The request is stored before it is sent, so after a reload or a
// lost connection the page repeats it and cannot pay twice.

import { ApiError, callApi, retryCall } from "./api.js";
import {
  createAmountInput,
  createButton,
  createCard,
  createCodeDisclosure,
  createElement,
  createErrorCard,
  createForm,
  createRow,
  createText,
  formatAmount,
  parseAmount,
  setChildren,
} from "./dom.js";

const REQUEST_KEY = "payment";

/** The class, the headline and the explanation of each status. */
const STATUS_TEXTS = {
  pending: ["", "Paying…", "Looking for a route to the payee."],
  recovering: [
    "warning",
    "Checking…",
    "This device restarted during the payment, and asks the payee how it ended. Do not pay again.",
  ],
  committed: [
    "warning",
    "On its way",
    "The payment will be paid, and the receipt has not arrived yet. Do not pay again.",
  ],
  saved: ["success", "Paid", "You hold the payee's signed receipt."],
  failed: ["failure", "Not paid", "Nothing is paid. Any funds locked for it return by themselves."],
};

/**
 * @param {Payment} payment
 * @param {AbortSignal} signal
 */
export function createPaymentCard(payment, signal) {
  const [className, headline, explanation] = STATUS_TEXTS[payment.status];
  return createCard(
    "",
    createText(headline, `verdict ${className}`),
    createRow(`To ${payment.payee}`, formatAmount(payment.amount_cents)),
    payment.fee_cents !== null && createRow("Relay fee", formatAmount(payment.fee_cents)),
    createText(payment.memo),
    createText(explanation, "muted"),
    payment.failure && createText(payment.failure.message, "failure"),
    payment.failure && createText(`What to do: ${payment.failure.remedy}`),
    payment.receipt && createCodeDisclosure("Receipt", payment.receipt, signal),
  );
}

/** @type {View} */
export async function showPay(root, signal) {
  const stored = sessionStorage.getItem(REQUEST_KEY);
  if (stored) {
    await followPayment(root, signal, JSON.parse(stored), null);
  } else {
    showTargetForm(root, signal);
  }
}

/**
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 */
function showTargetForm(root, signal) {
  sessionStorage.removeItem(REQUEST_KEY);
  const properties = { name: "target", required: true, rows: 6, spellcheck: false };
  const input = createElement("textarea", { ...properties, placeholder: "mpi1… or mpa1…" });
  const submit = async () => {
    const text = input.value.trim();
    showConfirmation(root, signal, text, await callApi("/v1/decode", signal, { text }));
  };
  const label = createElement("label", {}, "Paste the invoice or address that you scanned", input);
  setChildren(root, createForm("Continue", submit, label));
}

function createPaymentId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {string} text
 * @param {Target} target
 */
function showConfirmation(root, signal, text, target) {
  const isInvoice = target.amount_cents !== null;
  const amount = createAmountInput("amount", true);
  const maxFee = createAmountInput("max_fee", false);
  maxFee.placeholder = "5% of the amount, at least 0.50";
  const range = { type: "number", min: "1", max: "86400", required: true };
  const timeout = createElement("input", { ...range, name: "timeout", value: "30" });
  const submit = () =>
    sendPayment(root, signal, {
      id: createPaymentId(),
      target: text,
      amount_cents: target.amount_cents ?? parseAmount(amount.value),
      max_fee_cents: maxFee.value ? parseAmount(maxFee.value) : null,
      timeout_ms: timeout.valueAsNumber * 1000,
      sent_at_ms: Date.now(),
      is_repeat: false,
      wait: "none",
    });
  const summary = createCard(
    "",
    isInvoice && createText(formatAmount(target.amount_cents ?? 0), "amount"),
    createText(target.memo),
    createRow("To", target.payee),
  );
  const options = createElement(
    "details",
    {},
    createElement("summary", {}, "Fee and timeout"),
    createElement("label", {}, "Highest relay fee", maxFee),
    createElement("label", {}, "Timeout in seconds", timeout),
  );
  const amountField = !isInvoice && createElement("label", {}, "Amount", amount);
  const cancel = createButton("Cancel", () => showTargetForm(root, signal), "secondary");
  setChildren(root, createForm("Pay now", submit, summary, amountField, options), cancel);
}

/**
 * Sends the first request. It throws only an error after which nothing is paid.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {PayRequest} request
 */
async function sendPayment(root, signal, request) {
  const repeat = { ...request, is_repeat: true };
  sessionStorage.setItem(REQUEST_KEY, JSON.stringify(repeat));
  /** @type {Payment | null} */
  let payment = null;
  try {
    payment = await callApi("/v1/payments", signal, request);
  } catch (error) {
    if (error instanceof ApiError && !error.isAmbiguous) {
      sessionStorage.removeItem(REQUEST_KEY);
      throw error;
    }
  }
  await followPayment(root, signal, repeat, payment);
}

/**
 * Shows the payment until it is final.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {PayRequest} repeat
 * @param {Payment | null} payment The last answer, or `null` if the request must be repeated.
 */
async function followPayment(root, signal, repeat, payment) {
  const restart = createButton("New payment", () => showTargetForm(root, signal), "secondary");
  const slot = createElement("div", { role: "status" });
  setChildren(root, slot, restart);
  /** @param {unknown} error */
  const showError = (error) => {
    payment = null;
    const advice = "The result of the payment is not known yet. Do not pay again.";
    setChildren(slot, createErrorCard(error), createCard("warning", advice));
  };
  /** @returns {Promise<Payment>} */
  const loadPayment = () => {
    const wait = payment?.status === "committed" ? "final" : "decided";
    return payment
      ? callApi(`/v1/payments/${repeat.id}?wait=${wait}`, signal)
      : callApi("/v1/payments", signal, repeat);
  };
  try {
    while (slot.isConnected) {
      if (payment) {
        setChildren(slot, createPaymentCard(payment, signal));
      }
      if (payment?.status === "saved" || payment?.status === "failed") {
        // The result stays through a reload, until the user leaves the view.
        signal.addEventListener(
          "abort",
          () => slot.isConnected && sessionStorage.removeItem(REQUEST_KEY),
        );
        return;
      }
      payment = await retryCall(loadPayment, showError, signal);
    }
  } catch (error) {
    showError(error);
  }
}
