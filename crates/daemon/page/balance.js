// The Balance tab.

import { callApi, watchData } from "./api.js";
import { createLockCards } from "./channels.js";
import {
  createCard,
  createElement,
  createElementCache,
  createRow,
  createSection,
  createSlot,
  createText,
} from "./dom.js";
import { formatAmount } from "./format.js";
import { createEntryCache } from "./history.js";
import { translate } from "./language.js";
import { createWarningCards, formatMessage } from "./messages.js";
import { createBadge, formatNode } from "./payees.js";
import { createEndedPaymentSlot, createPaymentCard, loadPayments } from "./payment.js";
import { createPowerSwitch } from "./power.js";
import {
  createAutomaticSwitch,
  createReservationCard,
  listFailedReservations,
} from "./reservations.js";
import { reservationTracker } from "./results.js";
import { createJoinCards, MEMBERSHIP_PATH } from "./town.js";

const RECENT_ENTRY_COUNT = 3;
/** The most peers, locks and payments that are shown each. A kiosk has thousands. */
const MAX_LISTED_COUNT = 12;

/** @typedef {Omit<Funds, "peers">} Totals */

/**
 * Returns the headline figure. Without a confirmed total it is the money in the channels, and the
 * account stands apart.
 * @param {Totals} funds
 */
function createHeadline({ owned_cents, channel_funds_cents, account_time, ...funds }) {
  if (owned_cents !== null) {
    return [
      createText(translate("balance.owned")),
      createText(formatAmount(owned_cents), "amount"),
    ];
  }
  return [
    createText(translate("balance.in_channels")),
    createText(formatAmount(channel_funds_cents), "amount"),
    account_time !== null &&
      createRow(
        translate("balance.account", { time: account_time }),
        formatAmount(funds.account_cents),
      ),
    ...funds.coded_unconfirmed_sources.map((source) => createText(formatMessage(source), "muted")),
  ];
}

/**
 * @param {Totals} balance
 * @param {Peer[]} payees The peers with a reservation.
 */
function createBalanceCard(balance, payees) {
  const reachable = payees.filter((peer) => peer.takes_vouchers);
  const hubCents = balance.payable_through_hubs_cents;
  const reclaimedCents = balance.payable_cents - balance.max_sendable_cents - hubCents;
  return createCard(
    "balance",
    ...createHeadline(balance),
    createRow(translate("balance.payable"), formatAmount(balance.payable_cents)),
    hubCents > 0 &&
      createText(translate("balance.includes_hubs", { amount_cents: hubCents }), "muted"),
    reclaimedCents > 0 &&
      createText(
        translate("balance.includes_reservations", { amount_cents: reclaimedCents }),
        "muted",
      ),
    ...reachable.map(({ key, short_address, reserved_cents }) =>
      createRow(
        translate("balance.reserved_at", { name: formatNode(key, short_address) }),
        formatAmount(reserved_cents),
      ),
    ),
    createRow(translate("balance.receivable"), formatAmount(balance.max_receivable_cents)),
    balance.reserved_by_payers_cents > 0 &&
      createRow(
        translate("balance.reserved_by_payers"),
        formatAmount(balance.reserved_by_payers_cents),
      ),
    createElement(
      "div",
      { className: "actions" },
      createElement("a", { href: "#scan" }, translate("tab.scan")),
      createElement("a", { href: "#receive" }, translate("balance.request")),
    ),
  );
}

/** @param {FundsPart[]} parts */
function createPartCards(parts) {
  const rows = parts.flatMap(({ coded_label, amount_cents, coded_explanation }) => [
    createRow(formatMessage(coded_label), formatAmount(amount_cents)),
    createText(formatMessage(coded_explanation), "muted"),
  ]);
  return parts.every(({ state }) => state === "available") ? [] : [createCard("list", ...rows)];
}

/** @param {Peer[]} peers */
function createPeerCards(peers) {
  const rows = peers.flatMap((peer) => [
    createRow(
      createBadge(peer.key, peer.short_address),
      formatAmount(peer.balance_cents + peer.reserved_cents + peer.hub_cents),
    ),
    createText(
      `${peer.kind ? translate("balance.channel_peer", { kind: peer.kind }) : peer.hub_cents > 0 ? translate("balance.hub") : translate("balance.payee")}: ${formatMessage(peer.coded_contact)}`,
      peer.is_in_reach ? "muted" : "muted warning",
    ),
  ]);
  return rows.length > 0 ? [createCard("list", ...rows)] : [];
}

/** @param {AbortSignal} signal */
async function loadBalance(signal) {
  /** @type {[Funds, Awaited<ReturnType<typeof loadPayments>>, Reservation[], HistoryPage, Membership | null]} */
  const [{ peers, ...funds }, payments, reservations, { entries }, membership] = await Promise.all([
    callApi("/v1/funds", signal),
    loadPayments(signal),
    callApi("/v1/reservations", signal),
    callApi(`/v1/history?limit=${RECENT_ENTRY_COUNT}`, signal),
    callApi(MEMBERSHIP_PATH, signal),
  ]);
  /** @type {Channel[]} */
  const channels = funds.locked_cents > 0 ? await callApi("/v1/channels", signal) : [];
  // Times change at every poll, which would draw their sections again.
  const timeless = peers.map((peer) => ({ ...peer, last_heard_at: null }));
  return {
    funds: {
      ...funds,
      time: 0,
      account_time: funds.owned_cents === null ? funds.account_time : null,
    },
    peers: timeless.slice(0, MAX_LISTED_COUNT),
    payees: timeless.filter((peer) => peer.reserved_cents > 0).slice(0, MAX_LISTED_COUNT),
    channels: channels.filter(({ locks }) => locks.length > 0).slice(0, MAX_LISTED_COUNT),
    payments: { ...payments, active: payments.active.slice(0, MAX_LISTED_COUNT) },
    reservations: reservations
      .filter(({ is_outgoing, failure }) => is_outgoing && !failure)
      .map((it) => ({ ...it, unredeemed_cents: 0 })),
    failedReservations: listFailedReservations(reservations),
    entries,
    membership,
  };
}

/**
 * Each section is drawn again only when its own data changes, so that an open form stays open.
 * @type {View}
 */
export function showBalance(root, signal) {
  /**
   * Appends a slot, and returns the function that fills it.
   * @template T
   * @param {string | null} title
   * @param {(data: T) => Child[]} createCards
   */
  const addSection = (title, createCards) => {
    const slot = createSlot((/** @type {T} */ data) =>
      title ? [createSection(title, createCards(data))] : createCards(data),
    );
    root.append(slot.element);
    return slot.showData;
  };
  const showWarnings = addSection(null, createWarningCards);
  const showPlanned = addSection(translate("town.planned"), createJoinCards);
  const showTotals = addSection(null, (/** @type {[Totals, Peer[]]} */ data) => [
    createBalanceCard(...data),
  ]);
  const showPayments = addSection(translate("payment.active"), (/** @type {Payment[]} */ all) =>
    all.map((it) => createPaymentCard(it, signal)),
  );
  const endedSlot = createEndedPaymentSlot(signal);
  const failedSlot = reservationTracker.createResultSlot(
    translate("reservations.failed"),
    createReservationCard,
  );
  root.append(endedSlot.element, failedSlot.element);
  const showParts = addSection(translate("balance.parts"), createPartCards);
  const showLocks = addSection(translate("balance.locked"), (/** @type {Channel[]} */ all) =>
    all.flatMap(createLockCards).slice(0, MAX_LISTED_COUNT),
  );
  const showPeers = addSection(translate("balance.contact"), createPeerCards);
  const showEntries = addSection(translate("balance.recent"), createEntryCache(signal));
  const showReservations = addSection(
    translate("balance.reservations"),
    createElementCache(createReservationCard),
  );
  const showSettings = addSection(
    translate("balance.outages"),
    (/** @type {boolean} */ isEnabled) => [
      createElement("a", { href: "#prepare", className: "button" }, translate("tab.prepare")),
      createAutomaticSwitch(isEnabled),
    ],
  );
  const showTownLink = addSection(translate("tab.town"), (/** @type {boolean} */ isMember) =>
    isMember
      ? [createElement("a", { href: "#town", className: "button" }, translate("balance.show_town"))]
      : [],
  );
  const showPower = addSection(
    translate("balance.battery"),
    (/** @type {PowerMode | null} */ mode) => (mode ? [createPowerSwitch(mode)] : []),
  );
  /** @param {Awaited<ReturnType<typeof loadBalance>>} data */
  const show = ({
    funds,
    peers,
    payees,
    channels,
    payments,
    reservations,
    failedReservations,
    entries,
    membership,
  }) => {
    showWarnings(funds.coded_warnings);
    showPlanned(membership);
    showTotals([funds, payees]);
    showPayments(payments.active);
    endedSlot.showData(payments.ended);
    failedSlot.showData(failedReservations);
    showParts(funds.parts);
    showLocks(channels);
    showPeers(peers);
    showEntries(entries);
    showReservations(reservations);
    showSettings(funds.has_automatic_reservations);
    showTownLink(membership !== null);
    showPower(funds.power_mode);
  };
  return watchData(() => loadBalance(signal), show, signal);
}
