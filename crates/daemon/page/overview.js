// The read-only views: balance, channels and history.

import { callApi, retryCall, sleep } from "./api.js";
import {
  createCard,
  createCodeDisclosure,
  createElement,
  createErrorCard,
  createForm,
  createRow,
  createSection,
  createText,
  formatAmount,
  formatTime,
  setChildren,
} from "./dom.js";
import { createBadge, formatNode } from "./payees.js";
import { createPaymentCard } from "./payment.js";

const REFRESH_INTERVAL_MS = 1000;
const RECENT_ENTRY_COUNT = 3;

const PHASE_TEXTS = {
  resuming: "The peer has not answered since this device started, so the amounts may be old.",
  open: "Open.",
  closing: "Closing. It needs the peer and then the ledger.",
  disputed: "Closing without the peer. The ledger pays out after",
  closed: "Closed and paid out at the ledger.",
};

const KIND_TEXTS = {
  deposit: "Channel opened",
  payout: "Channel paid out",
  sent: "Paid",
  failed: "Not paid",
  received: "Received",
  relay_fee: "Fee earned",
};

/**
 * Keeps `root` up to date. It is rebuilt only on a change, so that a selection survives.
 * @template T
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {() => Promise<T>} load
 * @param {(data: T) => Child[]} render
 */
async function refreshView(root, signal, load, render) {
  let shown = "";
  /** @param {Error} error */
  const showError = (error) => {
    shown = "";
    setChildren(root, createErrorCard(error));
  };
  for (;;) {
    const data = await retryCall(load, showError, signal);
    if (JSON.stringify(data) !== shown) {
      shown = JSON.stringify(data);
      setChildren(root, ...render(data));
    }
    await sleep(REFRESH_INTERVAL_MS, signal);
  }
}

/** @param {Channel} channel */
function createLockCards(channel) {
  return channel.locks.map((lock) =>
    createCard(
      "lock",
      createRow(lock.is_outgoing ? "Your funds" : "Incoming", formatAmount(lock.amount_cents)),
      createText(`Locked in your channel with ${channel.peer_kind} ${formatNode(channel.peer)}.`),
      createText(lock.explanation, "muted"),
    ),
  );
}

/** @param {Info["balance"]} balance */
function createBalanceCard(balance) {
  return createCard(
    "balance",
    createText(formatAmount(balance.balance_cents), "amount"),
    createRow("You can send up to", formatAmount(balance.max_sendable_cents)),
    createRow("You can receive up to", formatAmount(balance.max_receivable_cents)),
    balance.locked_cents > 0 && createRow("Locked in payments", formatAmount(balance.locked_cents)),
    balance.account_cents > 0 &&
      createRow("In your ledger account", formatAmount(balance.account_cents)),
    createElement(
      "div",
      { className: "actions" },
      createElement("a", { href: "#pay" }, "Send money"),
      createElement("a", { href: "#receive" }, "Request money"),
    ),
  );
}

/** @type {View} */
export function showBalance(root, signal) {
  const load = async () => {
    /** @type {[Info, Channel[], Payment[], HistoryPage]} */
    const [{ balance, warnings }, channels, payments, { entries }] = await Promise.all([
      callApi("/v1/info", signal),
      callApi("/v1/channels", signal),
      callApi("/v1/payments", signal),
      callApi(`/v1/history?limit=${RECENT_ENTRY_COUNT}`, signal),
    ]);
    return { balance, warnings, channels, payments, entries };
  };
  return refreshView(root, signal, load, ({ balance, warnings, channels, payments, entries }) => [
    ...warnings.map((warning) => createCard("warning", warning)),
    createBalanceCard(balance),
    createSection("Locked funds", channels.flatMap(createLockCards)),
    createSection(
      "Payments in progress",
      payments.map((payment) => createPaymentCard(payment, signal)),
    ),
    createSection(
      "Recent",
      entries.map((entry) => createEntryCard(entry, signal)),
    ),
  ]);
}

/** @param {Channel} channel */
function createChannelCard(channel) {
  const end = channel.dispute_ends_at ? ` ${formatTime(channel.dispute_ends_at)}.` : "";
  return createCard(
    "channel",
    createRow(`With ${channel.peer_kind}`, createBadge(channel.peer)),
    createRow("Yours", formatAmount(channel.own_payout_cents ?? channel.own_balance_cents)),
    createRow("Theirs", formatAmount(channel.peer_payout_cents ?? channel.peer_balance_cents)),
    createText(PHASE_TEXTS[channel.phase] + end, "muted"),
    createText(channel.id, "code"),
    ...createLockCards(channel),
  );
}

/** @type {View} */
export function showChannels(root, signal) {
  /** @returns {Promise<Channel[]>} */
  const load = () => callApi("/v1/channels", signal);
  const hint = "No channels. Open one with `meshpay channel open` while the ledger is reachable.";
  return refreshView(root, signal, load, (channels) =>
    channels.length > 0 ? channels.map(createChannelCard) : [createText(hint)],
  );
}

/**
 * @param {HistoryEntry} entry
 * @param {AbortSignal} signal
 */
function createEntryCard(entry, signal) {
  const change = `${entry.change_cents > 0 ? "+" : ""}${formatAmount(entry.change_cents)}`;
  const fee = entry.fee_cents ? `fee ${formatAmount(entry.fee_cents)}` : null;
  const kind = KIND_TEXTS[entry.kind];
  const title = entry.counterparty ? createBadge(entry.counterparty) : "Relayed payment";
  const details = [kind, formatTime(entry.time), fee].filter(Boolean).join(" · ");
  return createCard(
    `entry ${entry.kind}`,
    createRow(title, entry.failure ? formatAmount(entry.amount_cents) : change),
    createText(entry.memo),
    createText(details, "muted"),
    entry.failure && createText(`${entry.failure.message} ${entry.failure.remedy}`, "failure"),
    entry.receipt && createCodeDisclosure("Receipt", entry.receipt, signal),
  );
}

/**
 * Returns the cards of `page`, and a button that replaces itself with the next page.
 * @param {HistoryPage} page
 * @param {AbortSignal} signal
 * @returns {HTMLElement[]}
 */
function createHistoryCards(page, signal) {
  const cards = page.entries.map((entry) => createEntryCard(entry, signal));
  const form = createForm("Show older", async () => {
    /** @type {HistoryPage} */
    const next = await callApi(`/v1/history?before=${page.next_before}`, signal);
    form.replaceWith(...createHistoryCards(next, signal));
  });
  return page.next_before === null ? cards : [...cards, form];
}

/** @type {View} */
export async function showHistory(root, signal) {
  /** @type {HistoryPage} */
  const page = await callApi("/v1/history", signal);
  const hint = page.entries.length === 0 && createText("Nothing has happened yet.");
  setChildren(root, hint, ...createHistoryCards(page, signal));
}
