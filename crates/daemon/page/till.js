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
  createWarningCards,
  setChildren,
} from "./dom.js";
import { formatAmount, formatClockTime, formatCount, parseAmount } from "./format.js";
import { createEntryCache } from "./history.js";
import { FINAL_STATUSES, findStoredInvoiceId, followInvoice, probePeers } from "./invoice.js";
import { showScreen } from "./screen.js";

/** How many of the latest invoices are searched for undecided sales. */
const SEARCHED_INVOICE_COUNT = 1000;
const SEARCH_INTERVAL_MS = 10_000;

/** @type {Tab} */
export function showTill(root, signal, isReload) {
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
    "Request payment",
    submit,
    createElement("label", {}, "Amount", amount),
    createElement("label", {}, "What it is for (optional)", memo),
  );
}

/**
 * Returns for each unpaid sale its newest invoice that is not final.
 * @param {Invoice[]} invoices Newest first.
 */
function listUndecidedInvoices(invoices) {
  /** @param {Invoice} invoice */
  const getSaleId = ({ id, original }) => original ?? id;
  const paidSaleIds = invoices.filter(({ status }) => status === "paid").map(getSaleId);
  const undecided = invoices.filter(
    (it) => !FINAL_STATUSES.includes(it.status) && !paidSaleIds.includes(getSaleId(it)),
  );
  const saleIds = undecided.map(getSaleId);
  return undecided.filter((invoice, index) => saleIds.indexOf(getSaleId(invoice)) === index);
}

/** @param {Pick<Invoice, "id" | "status" | "amount_cents" | "created_at">[]} invoices */
function createInvoiceList(invoices) {
  const buttons = invoices.map(({ id, status, amount_cents, created_at }) => {
    const label = `${status === "open" ? "Open" : "Checking"}, ${formatClockTime(created_at)}`;
    return createButton(
      createRow(label, formatAmount(amount_cents)),
      () => showInvoice(id),
      "payee",
    );
  });
  return [createSection("Requests that are not final", buttons)];
}

/** @param {Takings} takings */
function createTakingsCard(takings) {
  return createCard(
    "takings",
    createRow(formatCount(takings.count, "sale"), formatAmount(takings.amount_cents)),
    takings.refund_count > 0 &&
      createRow(formatCount(takings.refund_count, "refund"), formatAmount(-takings.refund_cents)),
    takings.refund_count > 0 && createRow("Net", formatAmount(takings.net_cents)),
  );
}

/**
 * Returns a function that loads the undecided invoices. It repeats the long search only when the
 * first page changes, or after `SEARCH_INTERVAL_MS`.
 * @param {AbortSignal} signal
 */
function createInvoiceLoader(signal) {
  /** @type {(query: string) => Promise<{ invoices: Invoice[] }>} */
  const loadPage = (query) => callApi(`/v1/invoices${query}`, signal);
  /** @type {Invoice[]} */
  let undecided = [];
  let searchedState = "";
  return async () => {
    const statuses = (await loadPage("")).invoices.map(({ id, status }) => [id, status]);
    const state = JSON.stringify([statuses, Math.floor(Date.now() / SEARCH_INTERVAL_MS)]);
    if (state !== searchedState) {
      const { invoices } = await loadPage(`?limit=${SEARCHED_INVOICE_COUNT}`);
      undecided = listUndecidedInvoices(invoices);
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
  const { address, short_address, time, warnings } = await callApi("/v1/info", signal);
  const midnight = new Date(time * 1000).setHours(0, 0, 0, 0) / 1000;
  const range = `since=${Math.max(midnight, 0)}&until=${time + 1}`;
  /** @type {[Takings, Invoice[]]} */
  const [takings, invoices] = await Promise.all([
    callApi(`/v1/takings?${range}`, signal),
    loadInvoices(),
  ]);
  return {
    address,
    short_address,
    warnings: [...warnings, ...takings.warnings],
    takings,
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
  const createSaleCards = createEntryCache(signal);
  const takingsSlot = createSlot((/** @type {Takings} */ takings) => [
    createSection("Takings today", [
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
    addressSlot,
    takingsSlot.element,
  );
  /** @param {Awaited<ReturnType<typeof loadTill>>} data */
  const showData = ({ address, short_address, warnings, takings, invoices }) => {
    warningSlot.showData(warnings);
    invoiceSlot.showData(invoices);
    takingsSlot.showData(takings);
    // Beside the code, so that the vendor sees a payment while a customer scans it.
    const [newest] = takings.latest_sales;
    const label = newest ? `Latest, at ${formatClockTime(newest.time)}` : "Nothing received today";
    setChildren(
      newestSlot,
      createRow(label, newest ? `+${formatAmount(newest.amount_cents)}` : null),
    );
    // Drawn once, so that the code stays open while payments arrive.
    if (!addressSlot.hasChildNodes()) {
      const disclosure = createCodeDisclosure(`Your address (${short_address})`, address, signal);
      addressSlot.append(createCard("received", newestSlot, disclosure));
    }
  };
  probePeers(signal);
  const loadInvoices = createInvoiceLoader(signal);
  return watchData(() => loadTill(loadInvoices, signal), showData, signal);
}
