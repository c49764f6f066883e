// The Town screen: the channels that the roster plans, a vendor's switch, and at a kiosk the town's status.

import { callApi, watchData } from "./api.js";
import { createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createRow,
  createSection,
  createSlot,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount } from "./format.js";
import { translate } from "./language.js";
import { formatMessage } from "./messages.js";
import { formatShortAddress } from "./payees.js";

export const MEMBERSHIP_PATH = "/v1/town/membership";

/** @type {Record<string, string>} The page lists only the channels that have not opened. */
const STATE_TEXTS = {
  offered: translate("town.offered"),
  accepted: translate("town.accepted"),
};
const PROBLEM_TEXTS = {
  down: translate("town.down"),
  low_battery: translate("town.low_battery"),
  refusing_payments: translate("town.refusing_payments"),
  running_full: translate("town.running_full"),
};

/**
 * Isolates a name, so that its direction cannot reorder the text around it.
 * @param {string} name
 */
function createName(name) {
  return createElement("bdi", {}, name);
}

/** @param {PlannedChannel} channel */
function createPlannedCard(channel) {
  return createCard(
    "channel",
    createRow(
      translate("channels.with", { kind: channel.peer_role }),
      createName(channel.peer_name ?? formatShortAddress(channel.peer)),
    ),
    channel.is_private && createText(translate("channels.private")),
    createRow(translate("town.deposit"), formatAmount(channel.own_deposit_cents)),
    createRow(translate("town.receivable"), formatAmount(channel.peer_deposit_cents)),
    createText(STATE_TEXTS[channel.state], "muted"),
  );
}

/**
 * The channels that wait for the user, and the one button that accepts exactly those.
 * @param {Membership | null} membership
 */
export function createJoinCards(membership) {
  const offered = membership?.channels.filter(({ state }) => state === "offered") ?? [];
  if (!membership || offered.length === 0) {
    return [];
  }
  const { offered_deposit_cents: amount_cents, account_cents } = membership;
  const accept = async () => {
    await callApi("/v1/town/join", null, { channel_ids: offered.map(({ id }) => id) });
  };
  return [
    ...offered.map(createPlannedCard),
    createText(translate("town.effect", { amount_cents, account_cents, count: offered.length })),
    createForm(translate("town.accept", { amount_cents }), accept),
  ];
}

/** @param {boolean} isShared */
function createSharingSwitch(isShared) {
  return createCard(
    "setting",
    createRow(
      translate("town.sharing"),
      isShared ? translate("common.on") : translate("common.off"),
    ),
    createText(translate("town.sharing_explanation"), "muted"),
    createForm(isShared ? translate("town.stop_sharing") : translate("town.share"), async () => {
      await callApi("/v1/town/sharing", null, { is_enabled: !isShared });
    }),
  );
}

/** @param {Membership | null} membership */
function createMembershipCards(membership) {
  if (!membership) {
    return [createText(translate("town.not_listed"))];
  }
  const { name, role, channels, is_fill_level_shared } = membership;
  const accepted = channels.filter(({ state }) => state === "accepted" && role !== "kiosk");
  return [
    createCard("", createRow(translate("town.listed_as", { kind: role }), createName(name))),
    createSection(translate("town.planned"), [
      ...createJoinCards(membership),
      ...accepted.map(createPlannedCard),
    ]),
    role === "vendor" && createSharingSwitch(is_fill_level_shared),
  ];
}

/** @param {MemberStatus} member */
function createMemberCard({ name, problems, record_age_s, coded_state, coded_facts }) {
  const facts = coded_facts.map(formatMessage).join(", ");
  const record =
    record_age_s === null ? "" : ` ${translate("town.facts", { age_s: record_age_s, facts })}`;
  return createCard(
    problems.length > 0 ? "member warning" : "member",
    createRow(createName(name), problems.map((problem) => PROBLEM_TEXTS[problem]).join(", ")),
    createText(formatMessage(coded_state) + record, "muted"),
  );
}

/** @param {TownStatus | null} status */
function createStatusCards(status) {
  if (!status) {
    return [];
  }
  const { members, remaining_query_count } = status;
  const attention = members.filter(({ problems }) => problems.length > 0);
  /** @param {string} role */
  const createOtherCards = (role) =>
    members.filter((it) => it.role === role && it.problems.length === 0).map(createMemberCard);
  return [
    createSection(translate("town.attention"), attention.map(createMemberCard)),
    createSection(translate("town.kiosks"), createOtherCards("kiosk")),
    createSection(translate("town.vendors"), createOtherCards("vendor")),
    remaining_query_count > 0 &&
      createText(translate("town.asking", { count: remaining_query_count }), "muted"),
  ];
}

/** @type {View} */
export function showTown(root, signal) {
  const membershipSlot = createSlot(createMembershipCards);
  const statusSlot = createSlot(createStatusCards);
  setChildren(root, membershipSlot.element, statusSlot.element);
  const load = async () => {
    /** @type {Membership | null} */
    const membership = await callApi(MEMBERSHIP_PATH, signal);
    /** @type {TownStatus | null} */
    const status = membership?.role === "kiosk" ? await callApi("/v1/town/status", signal) : null;
    return { membership, status };
  };
  /** @param {Awaited<ReturnType<typeof load>>} data */
  const show = ({ membership, status }) => {
    membershipSlot.showData(membership);
    statusSlot.showData(status);
  };
  return watchData(load, show, signal);
}
