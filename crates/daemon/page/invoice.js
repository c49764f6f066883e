// Shows one invoice at the till, from its QR code to its result.

import { callApi, retryCall, WAIT_QUERY } from "./api.js";
import { createCopyableText, createQrCode } from "./codes.js";
import { createButton } from "./controls.js";
import {
  createCard,
  createElement,
  createErrorCard,
  createRow,
  createText,
  createWarningCards,
  setChildren,
} from "./dom.js";
import { formatAmount, formatTime } from "./format.js";
import { createBadge } from "./payees.js";
import { showScreen } from "./screen.js";

const INVOICE_KEY = "invoice";
/** The invoice whose final status was shown last. */
const SHOWN_KEY = "shown-invoice";
export const FINAL_STATUSES = ["paid", "expired", "cancelled", "unknown"];

/** The class, the headline and the explanation of each status. */
const STATUS_TEXTS = {
  open: ["", "", "Waiting for the payment…"],
  checking: ["pending", "Checking…", "A payment may be under way. Do not ask for another yet."],
  cancelled: ["failure", "Cancelled", "This request can no longer be paid."],
  unknown: [
    "unknown",
    "Not known",
    "This wallet cannot tell whether it was paid before a restart. Ask for the receipt.",
  ],
  paid: ["success", "Paid", "The money is yours."],
  expired: ["failure", "Expired", "It was not paid, and can no longer be. Make a new one."],
};

/**
 * Returns the invoice that this tab must show again. Once its result has been shown, only a reload
 * shows it again.
 * @param {boolean} isReload
 */
export function findStoredInvoiceId(isReload) {
  const id = sessionStorage.getItem(INVOICE_KEY);
  if (!isReload && id === sessionStorage.getItem(SHOWN_KEY)) {
    sessionStorage.removeItem(INVOICE_KEY);
    return null;
  }
  return id;
}

/**
 * Returns the known reasons why `invoice` cannot be paid now.
 * @param {Invoice} invoice
 * @param {Info} info
 */
function listWarnings(invoice, { warnings, balance }) {
  const limit = formatAmount(balance.max_receivable_cents);
  const isTooLarge = invoice.amount_cents > balance.max_receivable_cents;
  const exception = balance.reserved_by_payers_cents > 0 ? ", except from a reservation" : "";
  return isTooLarge
    ? [...warnings, `Your channels can receive at most ${limit} now${exception}.`]
    : warnings;
}

/**
 * @param {Invoice} invoice
 * @param {Child[]} details
 */
function createInvoiceCard(invoice, details) {
  const [className, headline, explanation] = STATUS_TEXTS[invoice.status];
  const { receipt } = invoice;
  return createCard(
    `centered ${className}`,
    createText(headline, `verdict ${className}`),
    createText(formatAmount(invoice.amount_cents), "amount"),
    createText(invoice.memo),
    ...details,
    receipt && createRow("From", createBadge(receipt.payer_key, receipt.payer)),
    !invoice.text && createRow("Time", formatTime(invoice.created_at)),
    createText(explanation),
    invoice.text && createText(`Valid until ${formatTime(invoice.expires_at)}`, "muted"),
    invoice.text && createCopyableText(invoice.text),
  );
}

/**
 * Shows the invoice until it is final.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {string} id
 * @param {() => void} showForm
 */
export async function followInvoice(root, signal, id, showForm) {
  sessionStorage.setItem(INVOICE_KEY, id);
  const slot = createElement("div", { role: "status" });
  setChildren(root, slot);
  const leave = () => {
    sessionStorage.removeItem(INVOICE_KEY);
    showForm();
  };
  let shown = "";
  let isAbandoned = false;
  /**
   * Hides the code at once. If a payment came first, the screen stays and shows it.
   * @param {Invoice["status"]} shownStatus
   */
  const abandon = (shownStatus) => {
    isAbandoned = true;
    setChildren(slot, createCard("centered", createText("Cancelling…", "verdict pending")));
    cancelInvoice(shownStatus).catch(showError);
  };
  /** @param {unknown} error */
  const showError = (error) => {
    setChildren(slot, createErrorCard(error), createButton("New request", leave));
  };
  /** @param {Invoice["status"]} shownStatus */
  const cancelInvoice = async (shownStatus) => {
    /** @type {Invoice} */
    const invoice = await retryCall(() => callApi(`/v1/invoices/${id}/cancel`, null, {}), signal);
    signal.throwIfAborted();
    if (["cancelled", "expired", shownStatus].includes(invoice.status)) {
      leave();
    } else {
      showScreen((nextRoot, nextSignal) => followInvoice(nextRoot, nextSignal, id, showForm));
    }
  };
  const refreshInvoice = async () => {
    /** @type {Invoice} */
    const invoice = await callApi(`/v1/invoices/${id}${shown && `?${WAIT_QUERY}`}`, signal);
    /** @type {Info | null} */
    const info = invoice.text ? await callApi("/v1/info", signal) : null;
    const warnings = info ? listWarnings(invoice, info) : [];
    const state = JSON.stringify([invoice.status, warnings]);
    if (state !== shown) {
      const code = invoice.text && (await createQrCode(invoice.text, signal));
      const badge = info && createBadge(info.key, info.short_address);
      const card = createInvoiceCard(invoice, [...createWarningCards(warnings), code, badge]);
      const isFinal = FINAL_STATUSES.includes(invoice.status);
      if (!isAbandoned) {
        sessionStorage.setItem(SHOWN_KEY, isFinal ? id : "");
        setChildren(
          slot,
          card,
          createButton("New request", isFinal ? leave : () => abandon(invoice.status)),
        );
      }
      shown = state;
    }
    return invoice.status;
  };
  try {
    while (!FINAL_STATUSES.includes(await retryCall(refreshInvoice, signal))) {
      // The node holds each call until the status changes or the wait ends.
    }
  } catch (error) {
    showError(error);
  }
}
