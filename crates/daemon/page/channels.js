// The Channels tab, and the cards of a channel's locks.

import { callApi, watchData } from "./api.js";
import { createAmountInput, createButton, createForm } from "./controls.js";
import {
  createCard,
  createDiagnosis,
  createElement,
  createElementCache,
  createRow,
  createSection,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, formatTime, parseAmount } from "./format.js";
import { translate } from "./language.js";
import { formatMessage } from "./messages.js";
import { createBadge, formatNode } from "./payees.js";
import { createReservationCard } from "./reservations.js";

/** The most channels and reservations that are shown each. */
const MAX_LISTED_COUNT = 50;

/** @param {Channel} channel */
export function createLockCards(channel) {
  return channel.locks.map((lock) =>
    createCard(
      "lock",
      createRow(
        lock.is_outgoing ? translate("channels.own_funds") : translate("channels.incoming"),
        formatAmount(lock.amount_cents),
      ),
      createText(
        translate("channels.locked", {
          kind: channel.peer_kind,
          name: formatNode(channel.peer_key, channel.peer),
        }),
      ),
      createText(formatMessage(lock.coded_explanation), "muted"),
    ),
  );
}

/**
 * The terms of a proposal, and the buttons that answer it at the ledger.
 * @param {Channel} channel
 * @param {Proposal} proposal
 */
function createProposalRows({ id, phase }, proposal) {
  /** @param {string} action */
  const send = (action) => async () => {
    await callApi(`/v1/channels/${id}/${action}`, null, {});
  };
  return [
    createRow(translate("channels.own_deposit"), formatAmount(proposal.own_deposit_cents)),
    createRow(translate("channels.peer_deposit"), formatAmount(proposal.peer_deposit_cents)),
    !proposal.is_outgoing &&
      phase !== "queued" &&
      createForm(translate("channels.accept"), send("accept")),
    createForm(
      proposal.is_outgoing ? translate("channels.withdraw") : translate("channels.decline"),
      send("close"),
    ),
  ];
}

/**
 * A button that opens the form of a refill. The form names the deposit to reach, so a repeat adds nothing.
 * @param {{id: string, depositCents: number}} channel `depositCents` includes a queued refill.
 */
function createRefillControl({ id, depositCents }) {
  const control = createElement("div", { className: "refill" });
  const showButton = () =>
    setChildren(control, createButton(translate("channels.add_money"), showForm));
  const showForm = () => {
    const input = createAmountInput("amount", true);
    const submit = async () => {
      const amountCents = parseAmount(input.value);
      if (amountCents === 0) {
        throw new Error(translate("error.zero_amount"));
      }
      const request = { deposit_cents: depositCents + amountCents };
      await callApi(`/v1/channels/${id}/refill`, null, request);
      showButton();
    };
    const label = createElement("label", {}, translate("channels.refill_amount"), input);
    setChildren(
      control,
      createForm(translate("channels.refill"), submit, label),
      createButton(translate("common.cancel"), showButton),
    );
    input.focus();
  };
  showButton();
  return control;
}

/**
 * Returns a warning if the queued refills exceed the account. It may have been funded since the last
 * sync, so the form does not refuse them.
 * @param {Channel[]} channels
 * @param {AbortSignal} signal
 */
async function loadRefillWarning(channels, signal) {
  const amount_cents = channels.reduce((sum, it) => sum + (it.refill?.amount_cents ?? 0), 0);
  if (amount_cents === 0) {
    return null;
  }
  /** @type {Info} */
  const { balance } = await callApi("/v1/info", signal);
  const { account_cents } = balance;
  return amount_cents > account_cents
    ? translate("channels.account_short", { amount_cents, account_cents })
    : null;
}

/**
 * @param {Channel} channel
 * @param {HTMLElement} refillControl
 */
function createChannelCard(channel, refillControl) {
  const { reserved_cents, own_reserved_cents, own_reserving_cents } = channel;
  const otherCents = reserved_cents - own_reserved_cents - own_reserving_cents;
  const amounts = [
    createRow(translate("channels.own_balance"), formatAmount(channel.own_balance_cents)),
    createRow(translate("channels.peer_balance"), formatAmount(channel.peer_balance_cents)),
    own_reserved_cents > 0 &&
      createRow(translate("channels.reserved"), formatAmount(own_reserved_cents)),
    own_reserving_cents > 0 &&
      createRow(translate("channels.reserving"), formatAmount(own_reserving_cents)),
    own_reserved_cents + own_reserving_cents > 0 &&
      createText(translate("channels.reserved_explanation"), "muted"),
    otherCents > 0 && createRow(translate("channels.held"), formatAmount(otherCents)),
    otherCents > 0 && createText(translate("channels.held_explanation"), "muted"),
  ];
  return createCard(
    "channel",
    createRow(
      translate("channels.with", { kind: channel.peer_kind }),
      createBadge(channel.peer_key, channel.peer),
    ),
    channel.is_private && createText(translate("channels.private")),
    ...(channel.proposal ? createProposalRows(channel, channel.proposal) : amounts),
    channel.dispute_ends_at !== null &&
      createRow(translate("channels.dispute_end"), formatTime(channel.dispute_ends_at)),
    createText(formatMessage(channel.coded_explanation), "muted"),

    channel.phase !== "closed" &&
      createText(channel.refill && formatMessage(channel.refill.coded_explanation)),
    ["open", "resuming"].includes(channel.phase) && refillControl,
    ...createLockCards(channel),
    createDiagnosis(
      `Channel ${channel.id}, peer ${channel.peer}. ${channel.refill?.explanation ?? ""}`,
    ),
  );
}

/** @type {View} */
export function showChannels(root, signal) {
  const hint = translate("channels.empty");
  const load = async () => {
    /** @type {[Channel[], Reservation[]]} */
    const [channels, all] = await Promise.all([
      callApi("/v1/channels", signal),
      callApi("/v1/reservations", signal),
    ]);
    const incoming = all.filter((reservation) => !reservation.is_outgoing);
    incoming.sort((first, second) => second.unredeemed_cents - first.unredeemed_cents);
    channels.sort((first, second) => Number(!first.proposal) - Number(!second.proposal));
    return {
      channels: channels.slice(0, MAX_LISTED_COUNT),
      channelCount: channels.length,
      refillWarning: await loadRefillWarning(channels, signal),
      count: incoming.length,
      reservations: incoming.slice(0, MAX_LISTED_COUNT),
    };
  };
  const createReservationCards = createElementCache(createReservationCard);
  // A payment redraws its channel's card, and must not clear a form that is being filled in.
  const createRefillControls = createElementCache(createRefillControl);
  /** @param {Awaited<ReturnType<typeof load>>} data */
  const show = ({ channels, channelCount, refillWarning, count, reservations }) => {
    const controls = createRefillControls(
      channels.map(({ id, own_deposit_cents, refill }) => ({
        id,
        depositCents: own_deposit_cents + (refill?.amount_cents ?? 0),
      })),
    );
    const focused = document.activeElement;
    setChildren(
      root,
      channels.length === 0 && createText(hint),
      refillWarning && createCard("warning", refillWarning),
      ...channels.map((channel, index) => createChannelCard(channel, controls[index])),
      channelCount > channels.length &&
        createText(
          translate("channels.more", { command: "meshpay channel list", count: channelCount }),
          "muted",
        ),
      createSection(
        translate("channels.incoming_reservations"),
        createReservationCards(reservations),
      ),
      count > reservations.length &&
        createText(
          translate("channels.more", { command: "meshpay reservation list", count }),
          "muted",
        ),
    );
    if (focused instanceof HTMLInputElement) {
      focused.focus({ preventScroll: true });
    }
  };
  return watchData(load, show, signal);
}
