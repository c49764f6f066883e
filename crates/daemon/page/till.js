// Requests a payment as a QR code, and turns to "Paid" by itself.

import { callApi, retryCall, sleep } from "./api.js";
import {
  createAmountInput,
  createButton,
  createCard,
  createCodeDisclosure,
  createCopyableText,
  createElement,
  createErrorCard,
  createForm,
  createQrCode,
  createText,
  formatAmount,
  formatTime,
  parseAmount,
  setChildren,
} from "./dom.js";
import { createBadge } from "./payees.js";

const INVOICE_KEY = "invoice";
const WAIT_TIMEOUT_MS = 2000;

/** The class, the headline and the explanation of each status. */
const STATUS_TEXTS = {
  open: ["", "", "Waiting for the payment…"],
  settling: ["pending", "Confirming…", "A payment has arrived and is not final yet."],
  paid: ["success", "Paid", "The money is yours."],
  expired: [
    "failure",
    "Expired",
    "The request timed out, or this device restarted. Make a new one.",
  ],
};

/** @type {View} */
export async function showTill(root, signal) {
  const id = sessionStorage.getItem(INVOICE_KEY);
  await (id ? followInvoice(root, signal, id) : showInvoiceForm(root, signal));
}

/** @type {View} */
async function showInvoiceForm(root, signal) {
  sessionStorage.removeItem(INVOICE_KEY);
  const amount = createAmountInput("amount", true);
  const memo = createElement("input", { name: "memo", maxLength: 64, autocomplete: "off" });
  const submit = async () => {
    const request = { amount_cents: parseAmount(amount.value), memo: memo.value };
    /** @type {Invoice} */
    const invoice = await callApi("/v1/invoices", signal, request);
    sessionStorage.setItem(INVOICE_KEY, invoice.id);
    await followInvoice(root, signal, invoice.id);
  };
  const fields = [
    createElement("label", {}, "Amount", amount),
    createElement("label", {}, "What it is for (optional)", memo),
  ];
  const addressSlot = createElement("div", {});
  setChildren(root, createForm("Request payment", submit, ...fields), addressSlot);
  setChildren(addressSlot, await createAddressCard(signal).catch(createErrorCard));
}

/** @param {AbortSignal} signal */
async function createAddressCard(signal) {
  /** @type {Info} */
  const info = await callApi("/v1/info", signal);
  const label = `Your address (${info.short_address})`;
  return createCard("", createCodeDisclosure(label, info.address, signal));
}

/**
 * @param {Invoice} invoice
 * @param {AbortSignal} signal
 */
async function createInvoiceCard(invoice, signal) {
  const [className, headline, explanation] = STATUS_TEXTS[invoice.status];
  /** @type {Info | null} */
  const info = invoice.text ? await callApi("/v1/info", signal) : null;
  const limit = info?.balance.max_receivable_cents ?? Number.POSITIVE_INFINITY;
  return createCard(
    `centered ${className}`,
    createText(headline, `verdict ${className}`),
    createText(formatAmount(invoice.amount_cents), "amount"),
    createText(invoice.memo),
    invoice.amount_cents > limit &&
      createCard("warning", `Your channels can receive at most ${formatAmount(limit)} now.`),
    invoice.text && (await createQrCode(invoice.text, signal)),
    info && createBadge(info.short_address),
    createText(explanation),
    info && createText(`Valid until ${formatTime(invoice.expires_at)}`, "muted"),
    invoice.text && createCopyableText(invoice.text),
  );
}

/**
 * Shows the invoice until it is paid. An expired one is still watched, because a payment that was
 * accepted before the expiry can complete after it.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {string} id
 */
async function followInvoice(root, signal, id) {
  const restart = createButton("New request", () => showInvoiceForm(root, signal), "secondary");
  const slot = createElement("div", { role: "status" });
  setChildren(root, slot, restart);
  let shownStatus = "";
  /** @param {unknown} error */
  const showError = (error) => {
    shownStatus = "";
    setChildren(slot, createErrorCard(error));
  };
  const refreshInvoice = async () => {
    if (shownStatus === "expired") {
      await sleep(WAIT_TIMEOUT_MS, signal);
    }
    const query = shownStatus ? `?wait=final&timeout_ms=${WAIT_TIMEOUT_MS}` : "";
    /** @type {Invoice} */
    const invoice = await callApi(`/v1/invoices/${id}${query}`, signal);
    if (invoice.status !== shownStatus) {
      setChildren(slot, await createInvoiceCard(invoice, signal));
      shownStatus = invoice.status;
    }
  };
  try {
    while (slot.isConnected && shownStatus !== "paid") {
      await retryCall(refreshInvoice, showError, signal);
    }
  } catch (error) {
    showError(error);
  }
}
