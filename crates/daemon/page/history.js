// The History tab, and the card of one entry.

import { callApi, watchData } from "./api.js";
import { createCodeDisclosure } from "./codes.js";
import { createButton, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createElementCache,
  createRow,
  createSection,
  createSlot,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, formatTime } from "./format.js";
import { translate } from "./language.js";
import { createFailureCard } from "./messages.js";
import { beginOrder } from "./pay.js";
import { createBadge } from "./payees.js";
import { createPaymentCard } from "./payment.js";
import { isTill } from "./signature.js";

/** The most running payments that are shown. A batch has thousands. */
const MAX_ACTIVE_COUNT = 12;

/**
 * @param {string} receipt
 * @param {boolean} isRefundable
 * @param {AbortSignal} signal
 */
function createReceipt(receipt, isRefundable, signal) {
  if (!isRefundable || isTill()) {
    return createCodeDisclosure(translate("payment.receipt"), receipt, signal);
  }
  const disclosure = createCodeDisclosure(translate("history.receipt_and_refund"), receipt, signal);
  disclosure.append(createButton(translate("history.refund"), () => beginOrder(receipt)));
  return disclosure;
}

/**
 * @param {HistoryEntry} entry
 * @param {AbortSignal} signal
 */
function createEntryCard(entry, signal) {
  const change = `${entry.change_cents > 0 ? "+" : ""}${formatAmount(entry.change_cents)}`;
  const fee = entry.fee_cents ? translate("history.fee", { fee_cents: entry.fee_cents }) : null;
  const refundKind =
    entry.kind === "sent" ? translate("history.refund_paid") : translate("history.refund_received");
  const kind = entry.refund_of ? refundKind : translate(`history.kind.${entry.kind}`);
  const isRefundable = entry.kind === "received" && !entry.refund_of && !entry.refunded_by;
  const title =
    entry.counterparty_key && entry.counterparty
      ? createBadge(entry.counterparty_key, entry.counterparty)
      : translate("history.relayed");
  const details = [kind, formatTime(entry.time), fee].filter(Boolean).join(" · ");
  return createCard(
    `entry ${entry.refunded_by ? "refunded" : entry.kind}`,
    createRow(title, entry.failure ? formatAmount(entry.amount_cents) : change),
    createText(entry.memo),
    entry.refunded_by && createText(translate("history.refunded"), "warning"),
    createText(details, "muted"),
    entry.failure && createFailureCard(entry.failure),
    entry.receipt && createReceipt(entry.receipt, isRefundable, signal),
  );
}

/**
 * Returns a function that maps entries to cards, which stay open when other entries arrive.
 * @param {AbortSignal} signal
 */
export function createEntryCache(signal) {
  return createElementCache((/** @type {HistoryEntry} */ entry) => createEntryCard(entry, signal));
}

/**
 * Returns the cards of `page`, and a button that replaces itself with the next page.
 * @param {HistoryPage} page
 * @param {AbortSignal} signal
 * @returns {HTMLElement[]}
 */
function createHistoryCards(page, signal) {
  const cards = page.entries.map((entry) => createEntryCard(entry, signal));
  const form = createForm(translate("history.older"), async () => {
    /** @type {HistoryPage} */
    const next = await callApi(`/v1/history?before=${page.next_before}`, signal);
    form.replaceWith(...createHistoryCards(next, signal));
  });
  return page.next_before === null ? cards : [...cards, form];
}

/**
 * Puts new entries on top, so that older pages and open receipts stay.
 * @type {View}
 */
export function showHistory(root, signal) {
  const activeSlot = createSlot((/** @type {Payment[]} */ payments) => {
    const cards = payments.map((payment) => createPaymentCard(payment, signal));
    return [createSection(translate("payment.active"), cards)];
  });
  const list = createElement("div", {});
  setChildren(root, activeSlot.element, list);
  let newestShown = "";
  /** @param {HistoryPage} page */
  const show = (page) => {
    const index = page.entries.findIndex((entry) => JSON.stringify(entry) === newestShown);
    newestShown = JSON.stringify(page.entries[0]);
    const added = page.entries.slice(0, index);
    // A refund also changes the entry that it returns.
    if (index >= 0 && !added.some((entry) => entry.refund_of)) {
      list.prepend(...added.map((entry) => createEntryCard(entry, signal)));
    } else {
      const hint = page.entries.length === 0 && createText(translate("history.empty"));
      setChildren(list, hint, ...createHistoryCards(page, signal));
    }
  };
  const load = async () => {
    /** @type {Payment[]} */
    const active = await callApi("/v1/payments", signal);
    // Read second, so that a payment that ends meanwhile is in at least one of the two lists.
    /** @type {HistoryPage} */
    const page = await callApi("/v1/history", signal);
    return { active: active.slice(0, MAX_ACTIVE_COUNT), page };
  };
  /** @param {Awaited<ReturnType<typeof load>>} data */
  const showData = ({ active, page }) => {
    activeSlot.showData(active);
    show(page);
  };
  return watchData(load, showData, signal);
}
