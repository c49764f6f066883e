// The Channels tab, and the cards of a channel's locks.

import { callApi, watchData } from "./api.js";
import { createAmountInput, createButton, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createElementCache,
  createRow,
  createSection,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, formatTime, parseAmount } from "./format.js";
import { createBadge, formatNode } from "./payees.js";
import { createReservationCard } from "./reservations.js";

/** The most channels and reservations that are shown each. */
const MAX_LISTED_COUNT = 50;

/** @param {Channel} channel */
export function createLockCards(channel) {
  return channel.locks.map((lock) =>
    createCard(
      "lock",
      createRow(lock.is_outgoing ? "Your funds" : "Incoming", formatAmount(lock.amount_cents)),
      createText(
        `Locked in your channel with ${channel.peer_kind} ${formatNode(channel.peer_key, channel.peer)}.`,
      ),
      createText(lock.explanation, "muted"),
    ),
  );
}

/**
 * The terms of a proposal, and the buttons that answer it at the ledger.
 * @param {string} id
 * @param {Proposal} proposal
 */
function createProposalRows(id, proposal) {
  /** @param {string} action */
  const send = (action) => async () => {
    await callApi(`/v1/channels/${id}/${action}`, null, {});
  };
  return [
    createRow("Your deposit", formatAmount(proposal.own_deposit_cents)),
    createRow("Their deposit", formatAmount(proposal.peer_deposit_cents)),
    !proposal.is_outgoing && createForm("Accept", send("accept")),
    createForm(proposal.is_outgoing ? "Withdraw" : "Decline", send("close")),
  ];
}

/**
 * A button that opens the form of a refill. The form names the deposit to reach, so a repeat adds nothing.
 * @param {Pick<Channel, "id" | "own_deposit_cents">} channel
 */
function createRefillControl({ id, own_deposit_cents }) {
  const control = createElement("div", { className: "refill" });
  const showButton = () => setChildren(control, createButton("Add money", showForm));
  const showForm = () => {
    const input = createAmountInput("amount", true);
    const submit = async () => {
      const amountCents = parseAmount(input.value);
      if (amountCents === 0) {
        throw new Error("Enter at least 0.01.");
      }
      const request = { deposit_cents: own_deposit_cents + amountCents };
      await callApi(`/v1/channels/${id}/refill`, null, request);
      showButton();
    };
    const label = createElement("label", {}, "Amount from your ledger account", input);
    setChildren(control, createForm("Refill", submit, label), createButton("Cancel", showButton));
    input.focus();
  };
  showButton();
  return control;
}

/**
 * @param {Channel} channel
 * @param {HTMLElement} refillControl
 */
function createChannelCard(channel, refillControl) {
  const { reserved_cents, own_reserved_cents, own_reserving_cents } = channel;
  const otherCents = reserved_cents - own_reserved_cents - own_reserving_cents;
  const amounts = [
    createRow("Yours", formatAmount(channel.own_balance_cents)),
    createRow("Theirs", formatAmount(channel.peer_balance_cents)),
    own_reserved_cents > 0 && createRow("Reserved", formatAmount(own_reserved_cents)),
    own_reserving_cents > 0 && createRow("Being reserved", formatAmount(own_reserving_cents)),
    otherCents > 0 && createRow("Also held", formatAmount(otherCents)),
    otherCents > 0 &&
      createText(
        "That is the reservations of others, and what you paid from yours until the peer confirms it.",
        "muted",
      ),
  ];
  return createCard(
    "channel",
    createRow(`With ${channel.peer_kind}`, createBadge(channel.peer_key, channel.peer)),
    ...(channel.proposal ? createProposalRows(channel.id, channel.proposal) : amounts),
    channel.dispute_ends_at !== null &&
      createRow("Dispute window ends", formatTime(channel.dispute_ends_at)),
    createText(channel.explanation, "muted"),
    createText(channel.id, "code"),
    channel.phase !== "closed" && createText(channel.refill?.explanation ?? null),
    ["open", "resuming"].includes(channel.phase) && refillControl,
    ...createLockCards(channel),
  );
}

/** @type {View} */
export function showChannels(root, signal) {
  const hint = "No channels. Open one with `meshpay channel open` while the ledger is reachable.";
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
      count: incoming.length,
      reservations: incoming.slice(0, MAX_LISTED_COUNT),
    };
  };
  const createReservationCards = createElementCache(createReservationCard);
  // A payment redraws its channel's card, and must not clear a form that is being filled in.
  const createRefillControls = createElementCache(createRefillControl);
  /** @param {Awaited<ReturnType<typeof load>>} data */
  const show = ({ channels, channelCount, count, reservations }) => {
    const controls = createRefillControls(
      channels.map(({ id, own_deposit_cents }) => ({ id, own_deposit_cents })),
    );
    const focused = document.activeElement;
    setChildren(
      root,
      channels.length === 0 && createText(hint),
      ...channels.map((channel, index) => createChannelCard(channel, controls[index])),
      channelCount > channels.length &&
        createText(`\`meshpay channel list\` shows all ${channelCount}.`, "muted"),
      createSection("Reserved for you by your payers", createReservationCards(reservations)),
      count > reservations.length &&
        createText(`\`meshpay reservation list\` shows all ${count}.`, "muted"),
    );
    if (focused instanceof HTMLInputElement) {
      focused.focus({ preventScroll: true });
    }
  };
  return watchData(load, show, signal);
}
