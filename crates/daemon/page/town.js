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
import { formatAmount, formatCount } from "./format.js";

export const MEMBERSHIP_PATH = "/v1/town/membership";

const STATE_TEXTS = {
  offered: "Waits for you.",
  accepted: "Accepted. It opens once the peer has accepted too.",
  opened: "Opened.",
};
const PROBLEM_TEXTS = {
  down: "Down",
  low_battery: "Low battery",
  refusing_payments: "Refuses payments",
  running_full: "Running full",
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
    createRow(`With ${channel.peer_role}`, createName(channel.peer_name ?? channel.peer)),
    createRow("You deposit", formatAmount(channel.own_deposit_cents)),
    createRow("You can receive", formatAmount(channel.peer_deposit_cents)),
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
  const total = formatAmount(membership.offered_deposit_cents);
  const accept = async () => {
    await callApi("/v1/town/join", null, { channel_ids: offered.map(({ id }) => id) });
  };
  return [
    ...offered.map(createPlannedCard),
    createText(
      `Accepting moves ${total} of the ${formatAmount(membership.account_cents)} in your account into ${formatCount(offered.length, "channel")}. That money stays yours.`,
    ),
    createForm(`Accept and deposit ${total}`, accept),
  ];
}

/** @param {boolean} isShared */
function createSharingSwitch(isShared) {
  return createCard(
    "setting",
    createRow("Share your fill level", isShared ? "On" : "Off"),
    createText(
      "While this is on, the town's kiosks and its operator learn how full your channels are, in steps of 10%.",
      "muted",
    ),
    createForm(isShared ? "Stop sharing" : "Share", async () => {
      await callApi("/v1/town/sharing", null, { is_enabled: !isShared });
    }),
  );
}

/** @param {Membership | null} membership */
function createMembershipCards(membership) {
  if (!membership) {
    return [createText("No roster lists this wallet yet. Give its address to the operator.")];
  }
  const { name, role, channels, is_fill_level_shared } = membership;
  const accepted = channels.filter(({ state }) => state === "accepted" && role !== "kiosk");
  return [
    createCard("", createRow(`Listed as ${role}`, createName(name))),
    createSection("Planned channels", [
      ...createJoinCards(membership),
      ...accepted.map(createPlannedCard),
    ]),
    role === "vendor" && createSharingSwitch(is_fill_level_shared),
  ];
}

/** @param {MemberStatus} member */
function createMemberCard({ name, problems, explanation }) {
  return createCard(
    problems.length > 0 ? "member warning" : "member",
    createRow(createName(name), problems.map((problem) => PROBLEM_TEXTS[problem]).join(", ")),
    createText(explanation, "muted"),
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
    createSection("Needs attention", attention.map(createMemberCard)),
    createSection("Kiosks", createOtherCards("kiosk")),
    createSection("Vendors", createOtherCards("vendor")),
    remaining_query_count > 0 && createText(`Asking ${remaining_query_count} more.`, "muted"),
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
