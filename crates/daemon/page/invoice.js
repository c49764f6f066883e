// Shows one invoice at the till, from its QR code to its result.

import { ApiError, callApi, retryCall, sleep, WAIT_QUERY } from "./api.js";
import { createCopyableText, createQrCode } from "./codes.js";
import { createButton, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createErrorCard,
  createRow,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, formatClockTime } from "./format.js";
import { translate } from "./language.js";
import { createWarningCards } from "./messages.js";
import { createBadge, formatNode } from "./payees.js";
import { invoiceTracker } from "./results.js";
import { showScreen } from "./screen.js";
import { playSaleSound } from "./sound.js";

const INVOICE_KEY = "invoice";
/** The last answer for that invoice, for a node that returns with an older store. */
const COPY_KEY = "invoice-copy";
/** The invoice whose final status was shown last. */
const SHOWN_KEY = "shown-invoice";
const FINAL_STATUSES = ["paid", "expired", "cancelled"];
const UNPAID_STATUSES = ["expired", "cancelled"];
const PROBE_INTERVAL_MS = 16_000;
const MAX_NAMED_PEER_COUNT = 3;
const UNDECIDED_STATUSES = ["checking", "unknown"];

/** The class of each status. */
const STATUS_CLASSES = {
  open: "",
  checking: "pending",
  cancelled: "failure",
  unknown: "unknown",
  paid: "success",
  expired: "failure",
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
 * Has the node test its channel peers until `signal` aborts, so that its warnings are current.
 * @param {AbortSignal} signal
 */
export async function probePeers(signal) {
  while (!signal.aborted) {
    await Promise.allSettled([callApi("/v1/funds", signal), sleep(signal, PROBE_INTERVAL_MS)]);
  }
}

/**
 * Returns the known reasons why `invoice` cannot be paid now.
 * @param {Invoice} invoice
 * @param {Info} info
 */
function listWarnings(invoice, { coded_warnings, balance }) {
  const limit_cents = balance.max_receivable_cents;
  const publicKey =
    balance.reserved_by_payers_cents > 0 ? "invoice.limit_with_reservations" : "invoice.limit";
  const key =
    balance.max_private_receivable_cents > 0 ? "invoice.limit_with_private_channels" : publicKey;
  return invoice.amount_cents > limit_cents
    ? [...coded_warnings, translate(key, { limit_cents })]
    : coded_warnings;
}

/**
 * Returns what an undecided `invoice` waits for, and whether a new code can finish its sale.
 * @param {Invoice} invoice
 * @param {Funds} funds
 */
function listAdvice({ amount_cents, status }, funds) {
  const absent = funds.peers.filter(({ kind, is_in_reach }) => kind && !is_in_reach);
  const names = absent
    .slice(0, MAX_NAMED_PEER_COUNT)
    .map(
      ({ kind, key, short_address }) =>
        `${translate(`role.${kind}`)} ${formatNode(key, short_address)}`,
    );
  const reservedCents = funds.voucher_waits.length > 0 ? 0 : funds.reserved_by_payers_cents;
  const channelCents = funds.max_receivable_cents + funds.max_private_receivable_cents;
  const isPayable = amount_cents <= Math.max(channelCents, reservedCents);
  return [
    status === "checking" && names.length > 0
      ? translate(absent.length > names.length ? "invoice.waits_for_more" : "invoice.waits", {
          names: names.join(", "),
        })
      : null,
    isPayable ? translate("invoice.use_new_code") : translate("invoice.new_code_unpayable"),
  ];
}

/**
 * @param {Invoice} invoice
 * @param {Child[]} details
 * @param {(string | null)[]} advice
 */
function createInvoiceCard(invoice, details, advice) {
  const { receipt, status } = invoice;
  const className = STATUS_CLASSES[status];
  return createCard(
    `centered ${className}`,
    status !== "open" && createText(translate(`invoice.status.${status}`), `verdict ${className}`),
    createText(formatAmount(invoice.amount_cents), "amount"),
    createText(invoice.memo),
    ...details,
    receipt && createRow(translate("invoice.from"), createBadge(receipt.payer_key, receipt.payer)),
    !invoice.text &&
      createText(translate("invoice.created", { time: invoice.created_at }), "muted"),
    createText(translate(`invoice.explanation.${status}`)),
    ...advice.map((sentence) => createText(sentence)),
    invoice.text &&
      createText(translate("invoice.valid_until", { time: invoice.expires_at }), "muted"),
    invoice.text &&
      createElement(
        "details",
        {},
        createElement("summary", {}, translate("invoice.text")),
        createCopyableText(invoice.text),
      ),
  );
}

/**
 * Returns the invoice, with the status of its sale if another invoice has paid that or still may.
 * @param {string} id
 * @param {string} query
 * @param {AbortSignal} signal
 * @returns {Promise<Invoice>}
 */
async function loadInvoice(id, query, signal) {
  try {
    /** @type {Invoice} */
    const invoice = await callApi(`/v1/invoices/${id}${query}`, signal);
    const receipt = invoice.sale_receipt ?? invoice.receipt;
    const status = receipt ? "paid" : (invoice.sale_status ?? invoice.status);
    const sale = { ...invoice, receipt, status };
    sessionStorage.setItem(COPY_KEY, JSON.stringify(sale));
    return sale;
  } catch (error) {
    /** @type {Invoice | null} */
    const copy = JSON.parse(sessionStorage.getItem(COPY_KEY) ?? "null");
    if (!isMissingInvoice(error) || copy?.id !== id) {
      throw error;
    }
    return FINAL_STATUSES.includes(copy.status) ? copy : { ...copy, status: "unknown", text: null };
  }
}

/**
 * Returns the id of the later invoice that has the status of the sale of `invoice`, if there is one.
 * One that has ended unpaid does not, while `invoice` may still be paid.
 * @param {Invoice} invoice
 * @param {AbortSignal} signal
 */
async function findReplacementId({ status, replacement }, signal) {
  if (status === "paid") {
    return null;
  }
  while (replacement && !UNPAID_STATUSES.includes(status)) {
    /** @type {Invoice} */
    const next = await callApi(`/v1/invoices/${replacement}`, signal);
    if (next.sale_receipt || !UNPAID_STATUSES.includes(next.status)) {
      break;
    }
    replacement = next.replacement;
  }
  return replacement;
}

/**
 * Returns the payments to the static address that have the amount of `invoice`, since the first
 * request of its sale. A customer may have scanned the printed code instead of the screen.
 * @param {Invoice} invoice
 * @param {number} time The node's time. A clock that was fast has dated earlier sales after it.
 * @param {AbortSignal} signal
 */
async function listAddressSales(invoice, time, signal) {
  const { amount_cents, created_at } = invoice;
  const since = Math.min(created_at, await loadSaleStart(invoice, signal));
  const range = `since=${since}&until=${Math.max(time, created_at) + 1}`;
  /** @type {Takings} */
  const takings = await callApi(`/v1/takings?${range}&address_sale_cents=${amount_cents}`, signal);
  return takings.latest_sales;
}

/**
 * Returns when the first request of the sale of `invoice` was created.
 * @param {Invoice} invoice
 * @param {AbortSignal} signal
 * @returns {Promise<number>}
 */
async function loadSaleStart({ original, created_at }, signal) {
  try {
    return original ? (await callApi(`/v1/invoices/${original}`, signal)).created_at : created_at;
  } catch (error) {
    if (!isMissingInvoice(error)) {
      throw error;
    }
    return created_at;
  }
}

/** @param {unknown} error */
export function isMissingInvoice(error) {
  return error instanceof ApiError && ["unrecorded", "not_found"].includes(error.code);
}

/**
 * Nothing links `sale` to the invoice, so it has neither the colour nor the sound of a paid one.
 * @param {HistoryEntry} sale
 */
function createAddressSaleCard({ amount_cents, time, counterparty, counterparty_key }) {
  const payer = formatNode(counterparty_key ?? "", counterparty ?? "");
  const parameters = { amount_cents, payer, clock: formatClockTime(time) };
  return createCard("warning", translate("invoice.address_sale", parameters));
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
  probePeers(signal);
  const slot = createElement("div", { role: "status" });
  setChildren(root, slot);
  const leave = () => {
    sessionStorage.removeItem(INVOICE_KEY);
    showForm();
  };
  const keepInvoice = () => {
    invoiceTracker.addId(id);
    leave();
  };
  /** @param {string} nextId */
  const follow = (nextId) => {
    invoiceTracker.removeId(id);
    showScreen((nextRoot, nextSignal) => followInvoice(nextRoot, nextSignal, nextId, showForm));
  };
  /** @param {Invoice} invoice */
  const replaceInvoice = async ({ amount_cents, memo, original }) => {
    /** @type {Invoice} */
    const next = await callApi("/v1/invoices", signal, {
      amount_cents,
      memo,
      replaces: original ?? id,
    });
    follow(next.id);
  };
  let shown = "";
  let isAbandoned = false;
  /**
   * Hides the code at once. If a payment came first, the screen stays and shows it.
   * @param {Invoice["status"]} shownStatus
   */
  const abandon = (shownStatus) => {
    isAbandoned = true;
    setChildren(
      slot,
      createCard("centered", createText(translate("invoice.cancelling"), "verdict pending")),
    );
    cancelInvoice(shownStatus).catch(showError);
  };
  /** @param {unknown} error */
  const showError = (error) => {
    setChildren(
      slot,
      createErrorCard(error),
      createButton(translate("invoice.new_request"), leave),
    );
  };
  /** @param {Invoice["status"]} shownStatus */
  const cancelInvoice = async (shownStatus) => {
    /** @type {Invoice} */
    const invoice = await retryCall(() => callApi(`/v1/invoices/${id}/cancel`, null, {}), signal);
    signal.throwIfAborted();
    if (!invoice.sale_receipt && [...UNPAID_STATUSES, shownStatus].includes(invoice.status)) {
      leave();
    } else {
      follow(id);
    }
  };
  const refreshInvoice = async () => {
    const invoice = await loadInvoice(id, shown && `?${WAIT_QUERY}`, signal);
    // Another tab or the command line has replaced it, so its own status is not the sale's.
    const replacementId = await findReplacementId(invoice, signal);
    if (replacementId) {
      follow(replacementId);
      return "cancelled";
    }
    /** @type {Info | null} */
    const info = invoice.status === "paid" ? null : await callApi("/v1/info", signal);
    const warnings = info && invoice.text ? listWarnings(invoice, info) : [];
    const isUndecided = UNDECIDED_STATUSES.includes(invoice.status);
    const advice = isUndecided ? listAdvice(invoice, await callApi("/v1/funds", signal)) : [];
    if (isUndecided) {
      invoiceTracker.addId(id);
    } else if (!isAbandoned) {
      invoiceTracker.removeId(id);
    }
    const sales = info ? await listAddressSales(invoice, info.time, signal) : [];
    const state = JSON.stringify([invoice.status, warnings, advice, sales]);
    if (state !== shown) {
      const code = invoice.text && (await createQrCode(invoice.text, signal));
      const badge = code && info && createBadge(info.key, info.short_address, info.name);
      const details = [
        ...sales.map(createAddressSaleCard),
        ...createWarningCards(warnings),
        code,
        badge,
      ];
      const card = createInvoiceCard(invoice, details, advice);
      const hasEnded = [...FINAL_STATUSES, "unknown"].includes(invoice.status);
      if (shown && invoice.status === "paid") {
        playSaleSound();
      }
      if (!isAbandoned) {
        sessionStorage.setItem(SHOWN_KEY, hasEnded ? id : "");
        setChildren(
          slot,
          card,
          [...UNDECIDED_STATUSES, "expired"].includes(invoice.status) &&
            createForm(translate("invoice.replace"), () => replaceInvoice(invoice)),
          createButton(
            hasEnded ? translate("invoice.new_request") : translate("invoice.back"),
            hasEnded ? leave : keepInvoice,
          ),
          !hasEnded && createButton(translate("invoice.cancel"), () => abandon(invoice.status)),
        );
      }
      shown = state;
    }
    if (invoice.status === "unknown") {
      await sleep(signal);
    }
    return invoice.status;
  };
  try {
    while (!FINAL_STATUSES.includes(await retryCall(refreshInvoice, signal))) {
      // The node holds each call until the status changes or the wait ends, unless it is `unknown`.
    }
  } catch (error) {
    showError(error);
  }
}
