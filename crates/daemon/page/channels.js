// The Channels tab, and the cards of a channel's locks.

import { callApi, watchData } from "./api.js";
import { createCard, createRow, createText, setChildren } from "./dom.js";
import { formatAmount, formatTime } from "./format.js";
import { createBadge, formatNode } from "./payees.js";

const PHASE_TEXTS = {
  resuming: "The peer has not answered since this device started, so the amounts may be old.",
  open: "Open.",
  closing: "Closing. It needs the peer and then the ledger.",
  disputed: "Closing without the peer. The ledger pays out after",
  closed: "Closed and paid out at the ledger.",
};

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

/** @param {Channel} channel */
function createChannelCard(channel) {
  const end = channel.dispute_ends_at ? ` ${formatTime(channel.dispute_ends_at)}.` : "";
  return createCard(
    "channel",
    createRow(`With ${channel.peer_kind}`, createBadge(channel.peer_key, channel.peer)),
    createRow("Yours", formatAmount(channel.own_payout_cents ?? channel.own_balance_cents)),
    createRow("Theirs", formatAmount(channel.peer_payout_cents ?? channel.peer_balance_cents)),
    createText(PHASE_TEXTS[channel.phase] + end, "muted"),
    createText(channel.id, "code"),
    ...createLockCards(channel),
  );
}

/** @type {View} */
export function showChannels(root, signal) {
  const hint = "No channels. Open one with `meshpay channel open` while the ledger is reachable.";
  /** @param {Channel[]} channels */
  const show = (channels) =>
    setChildren(
      root,
      channels.length === 0 && createText(hint),
      ...channels.map(createChannelCard),
    );
  return watchData(() => callApi("/v1/channels", signal), show, signal);
}
