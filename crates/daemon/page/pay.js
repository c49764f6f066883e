// Pays an invoice or an address. The request is stored before it is sent, so after a reload or a
// lost connection the page repeats it and cannot pay twice.

import { ApiError, callApi, retryCall } from "./api.js";
import {
  createAmountInput,
  createButton,
  createCard,
  createElement,
  createErrorCard,
  createForm,
  createRow,
  createSection,
  createText,
  formatAmount,
  parseAmount,
  setChildren,
} from "./dom.js";
import { createBadge, createPayeeButtons, createPayeeEditor, payees } from "./payees.js";
import { createPaymentCard } from "./payment.js";

const REQUEST_KEY = "payment";

/** The reasons of failure after which the same invoice cannot be paid. */
const INVOICE_FAILURES = ["invalid_invoice", "invoice_taken", "refused"];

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
  const properties = { name: "target", required: true, rows: 4, spellcheck: false };
  const input = createElement("textarea", { ...properties, placeholder: "mpi1… or mpa1…" });
  const label = createElement("label", {}, "Paste the invoice or address that you scanned", input);
  const form = createForm(
    "Continue",
    () => showConfirmation(root, signal, input.value, null),
    label,
  );
  const buttons = createPayeeButtons((address) => {
    input.value = address;
    form.requestSubmit();
  });
  setChildren(root, form, createSection("Saved payees", buttons));
}

function createPaymentId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {string} text An invoice or an address.
 * @param {number | null} amountCents The amount to propose for an address.
 */
async function showConfirmation(root, signal, text, amountCents) {
  /** @type {[Target, Info]} */
  const [target, info] = await Promise.all([
    callApi("/v1/decode", signal, { text }),
    callApi("/v1/info", signal),
  ]);
  // A short address can be forged with enough computation, so the name needs the whole key.
  const payee = payees.find(({ key }) => key === target.payee_key);
  const summary = createCard(
    "centered",
    target.amount_cents !== null && createText(formatAmount(target.amount_cents), "amount"),
    createText(target.memo),
    createRow("To", createBadge(target.payee, payee?.name ?? target.payee)),
    createRow("You can send up to", formatAmount(info.balance.max_sendable_cents)),
  );
  const cancel = () => showTargetForm(root, signal);
  setChildren(
    root,
    summary,
    ...listWarnings(target, info).map((warning) => createCard("warning", warning)),
    createPaymentForm(root, signal, text, target, amountCents),
    createButton("Cancel", cancel, "secondary"),
    target.amount_cents === null && createPayeeEditor(text, payee, signal, cancel),
  );
}

/**
 * Returns the known reasons why paying `target` may fail.
 * @param {Target} target
 * @param {Info} info
 */
function listWarnings(target, info) {
  const warnings = [...info.warnings];
  if ((target.amount_cents ?? 0) > info.balance.max_sendable_cents) {
    warnings.push("This is more than you can send now.");
  }
  if (target.expires_at !== null && target.expires_at < info.time) {
    warnings.push("This invoice has expired. Ask for a new one.");
  }
  return warnings;
}

/**
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {string} text
 * @param {Target} target The content of `text`.
 * @param {number | null} amountCents
 */
function createPaymentForm(root, signal, text, target, amountCents) {
  const amount = createAmountInput("amount", true);
  amount.value = amountCents === null ? "" : formatAmount(amountCents);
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
  const options = createElement(
    "details",
    {},
    createElement("summary", {}, "Fee and timeout"),
    createElement("label", {}, "Highest relay fee", maxFee),
    createElement("label", {}, "Timeout in seconds", timeout),
  );
  const amountField = target.amount_cents === null && createElement("label", {}, "Amount", amount);
  return createForm("Pay now", submit, amountField, options);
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
  const retry = () => showConfirmation(root, signal, repeat.target, repeat.amount_cents);
  const retryForm = createForm("Try again", retry);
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
        const canRetry = payment.failure && !INVOICE_FAILURES.includes(payment.failure.reason);
        setChildren(slot, createPaymentCard(payment, signal), canRetry && retryForm);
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
