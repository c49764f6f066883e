// The Receive tab: the form for a request, the static address, and what has come in.

import { callApi, watchData } from "./api.js";
import { createCodeDisclosure } from "./codes.js";
import { createAmountInput, createButton, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createRow,
  createSection,
  createSlot,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, formatClockTime, parseAmount } from "./format.js";
import { createEntryCache } from "./history.js";
import { findStoredInvoiceId, followInvoice, isMissingInvoice, probePeers } from "./invoice.js";
import { translate } from "./language.js";
import { createWarningCards } from "./messages.js";
import { formatShortAddress } from "./payees.js";
import { invoiceTracker } from "./results.js";
import { showScreen } from "./screen.js";
import { isTill } from "./signature.js";
import { enableSound, playSaleSound, requestTap } from "./sound.js";

const UNFINISHED_INVOICES_PATH = "/v1/invoices?is_unfinished=true&limit=1000";
const SEARCH_INTERVAL_MS = 10_000;
/** @type {Record<Invoice["status"], string>} */
const STATUS_LABELS = {
  open: translate("till.open"),
  checking: translate("till.checking"),
  unknown: translate("invoice.status.unknown"),
  paid: translate("invoice.status.paid"),
  expired: translate("payment.status.failed"),
  cancelled: translate("payment.status.failed"),
};

/** @type {Tab} */
export function showTill(root, signal, isReload) {
  root.addEventListener("click", enableSound);
  requestTap(root);
  const id = findStoredInvoiceId(isReload);
  return id ? followInvoice(root, signal, id, leaveInvoice) : showInvoiceForm(root, signal);
}

function leaveInvoice() {
  showScreen(showInvoiceForm);
}

/** @param {string} id */
function showInvoice(id) {
  showScreen((root, signal) => followInvoice(root, signal, id, leaveInvoice));
}

/** @param {AbortSignal} signal */
function createInvoiceForm(signal) {
  const amount = createAmountInput("amount", true);
  const memo = createElement("input", { name: "memo", maxLength: 120, autocomplete: "off" });
  const submit = async () => {
    const request = { amount_cents: parseAmount(amount.value), memo: memo.value };
    /** @type {Invoice} */
    const invoice = await callApi("/v1/invoices", signal, request);
    showInvoice(invoice.id);
  };
  return createForm(
    translate("till.request"),
    submit,
    createElement("label", {}, translate("common.amount"), amount),
    createElement("label", {}, translate("till.memo"), memo),
  );
}

/**
 * Returns whether another invoice of the sale of `invoice` is paid.
 * @param {Invoice} invoice
 * @param {AbortSignal} signal
 */
async function isSalePaid(invoice, signal) {
  for (let id = invoice.original ?? invoice.replacement; id;) {
    try {
      /** @type {Invoice} */
      const other = await callApi(`/v1/invoices/${id}`, signal);
      if (other.status === "paid") {
        return true;
      }
      id = other.replacement;
    } catch (error) {
      if (!isMissingInvoice(error)) {
        throw error;
      }
      id = id === invoice.original ? invoice.replacement : null;
    }
  }
  return false;
}

/**
 * Returns for each unpaid sale its newest invoice that is not final.
 * @param {AbortSignal} signal
 */
async function listUndecidedInvoices(signal) {
  const [undecided, saleIds] = [/** @type {Invoice[]} */ ([]), new Set()];
  for (let path = UNFINISHED_INVOICES_PATH; ;) {
    /** @type {{ invoices: Invoice[], next_before: number | null }} */
    const { invoices, next_before } = await callApi(path, signal);
    for (const invoice of invoices) {
      const saleId = invoice.original ?? invoice.id;
      if (!saleIds.has(saleId) && !(await isSalePaid(invoice, signal))) {
        undecided.push(invoice);
      }
      saleIds.add(saleId);
    }
    if (next_before === null) {
      return undecided;
    }
    path = `${UNFINISHED_INVOICES_PATH}&before=${next_before}`;
  }
}

/** @param {Pick<Invoice, "id" | "status" | "amount_cents" | "created_at">} invoice */
function createInvoiceButton({ id, status, amount_cents, created_at }) {
  const label = `${STATUS_LABELS[status]}, ${formatClockTime(created_at)}`;
  return createButton(createRow(label, formatAmount(amount_cents)), () => showInvoice(id), "payee");
}

/** @param {Parameters<typeof createInvoiceButton>[0][]} invoices */
function createInvoiceList(invoices) {
  return [createSection(translate("till.undecided"), invoices.map(createInvoiceButton))];
}

/**
 * Returns the sales that this tab has shown as undecided, and that have ended since.
 * @param {Invoice[]} undecided
 * @param {AbortSignal} signal
 */
async function loadEndedSales(undecided, signal) {
  for (const { id } of undecided.filter(({ status }) => status !== "open")) {
    invoiceTracker.addId(id);
  }
  /** @param {string} id */
  const loadSale = async (id) => {
    /** @type {Invoice} */
    const invoice = await callApi(`/v1/invoices/${id}`, signal);
    const status = (await isSalePaid(invoice, signal)) ? "paid" : invoice.status;
    return { ...invoice, status };
  };
  const sales = await invoiceTracker.loadUnlisted(
    undecided.map(({ id }) => id),
    loadSale,
  );
  // Another invoice of a sale may have taken the place of the tracked one.
  const saleIds = undecided.map(({ id, original }) => original ?? id);
  return sales.filter(({ id, original }) => !saleIds.includes(original ?? id));
}

/** @param {string | null} name */
function createNameEditor(name) {
  const input = createElement("input", { name: "own_name", maxLength: 40, value: name ?? "" });
  const submit = async () => {
    await callApi("/v1/name", null, { name: input.value.trim() || null });
  };
  const label = createElement("label", {}, translate("till.name"), input);
  const summary = createElement(
    "summary",
    {},
    name ? translate("till.rename") : translate("till.add_name"),
  );
  return createElement("details", {}, summary, createForm(translate("payees.save"), submit, label));
}

/** @param {Takings} takings */
function createTakingsCard(takings) {
  return createCard(
    "takings",
    createRow(
      translate("till.sales", { count: takings.count }),
      formatAmount(takings.amount_cents),
    ),
    takings.refund_count > 0 &&
      createRow(
        translate("till.refunds", { count: takings.refund_count }),
        formatAmount(-takings.refund_cents),
      ),
    takings.refund_count > 0 && createRow(translate("till.net"), formatAmount(takings.net_cents)),
  );
}

/**
 * Returns a function that loads the undecided invoices. It repeats the long search only when the
 * first page changes, or after `SEARCH_INTERVAL_MS`.
 * @param {AbortSignal} signal
 */
function createInvoiceLoader(signal) {
  /** @type {Invoice[]} */
  let undecided = [];
  let searchedState = "";
  return async () => {
    /** @type {{ invoices: Invoice[] }} */
    const { invoices } = await callApi("/v1/invoices", signal);
    const statuses = invoices.map(({ id, status }) => [id, status]);
    const state = JSON.stringify([statuses, Math.floor(Date.now() / SEARCH_INTERVAL_MS)]);
    if (state !== searchedState) {
      undecided = await listUndecidedInvoices(signal);
      searchedState = state;
    }
    return undecided;
  };
}

/**
 * @param {() => Promise<Invoice[]>} loadInvoices
 * @param {AbortSignal} signal
 */
async function loadTill(loadInvoices, signal) {
  /** @type {Info} */
  const { address, name, short_address, time, coded_warnings } = await callApi("/v1/info", signal);
  const midnight = new Date(time * 1000).setHours(0, 0, 0, 0) / 1000;
  // A clock that was fast has dated sales after `time`.
  const nextMidnight = new Date(time * 1000).setHours(24, 0, 0, 0) / 1000;
  const range = `since=${Math.max(midnight, 0)}&until=${nextMidnight}`;
  /** @type {[Takings, Invoice[]]} */
  const [takings, invoices] = await Promise.all([
    callApi(`/v1/takings?${range}`, signal),
    loadInvoices(),
  ]);
  return {
    address,
    name,
    short_address,
    warnings: [...coded_warnings, ...takings.coded_warnings],
    takings,
    endedSales: await loadEndedSales(invoices, signal),
    invoices: invoices.map(({ id, status, amount_cents, created_at }) => ({
      id,
      status,
      amount_cents,
      created_at,
    })),
  };
}

/** @type {View} */
function showInvoiceForm(root, signal) {
  const [addressSlot, newestSlot] = [createElement("div", {}), createElement("div", {})];
  const [warningSlot, invoiceSlot] = [
    createSlot(createWarningCards),
    createSlot(createInvoiceList),
  ];
  const endedSlot = invoiceTracker.createResultSlot(translate("till.ended"), createInvoiceButton);
  const createSaleCards = createEntryCache(signal);
  const takingsSlot = createSlot((/** @type {Takings} */ takings) => [
    createSection(translate("till.takings"), [
      createTakingsCard(takings),
      ...createSaleCards(takings.latest_sales),
    ]),
  ]);
  takingsSlot.element.role = "status";
  setChildren(
    root,
    createInvoiceForm(signal),
    warningSlot.element,
    invoiceSlot.element,
    endedSlot.element,
    addressSlot,
    takingsSlot.element,
  );
  /** @type {string | null | undefined} */
  let shownName;
  let shownSaleCount = Number.POSITIVE_INFINITY;
  /** @param {Awaited<ReturnType<typeof loadTill>>} data */
  const showData = ({ address, name, short_address, warnings, takings, endedSales, invoices }) => {
    warningSlot.showData(warnings);
    invoiceSlot.showData(invoices);
    endedSlot.showData(endedSales);
    takingsSlot.showData(takings);
    if (takings.count > shownSaleCount) {
      playSaleSound();
    }
    shownSaleCount = takings.count;
    // Beside the code, so that the vendor sees a payment while a customer scans it.
    const [newest] = takings.latest_sales;
    const label = newest
      ? translate("till.latest", { clock: formatClockTime(newest.time) })
      : translate("till.nothing_received");
    setChildren(
      newestSlot,
      createRow(label, newest ? `+${formatAmount(newest.amount_cents)}` : null),
      newest?.refunded_by && createText(translate("history.refunded"), "warning"),
    );
    // Drawn only for a new name, so that the code stays open while payments arrive.
    if (name !== shownName) {
      shownName = name;
      const label = translate("till.address", { name: name ?? formatShortAddress(short_address) });
      const disclosure = createCodeDisclosure(label, address, signal);
      setChildren(
        addressSlot,
        createCard("received", newestSlot, disclosure, !isTill() && createNameEditor(name)),
      );
    }
  };
  probePeers(signal);
  const loadInvoices = createInvoiceLoader(signal);
  return watchData(() => loadTill(loadInvoices, signal), showData, signal);
}
