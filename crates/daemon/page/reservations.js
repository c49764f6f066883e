// Reservations: their cards, the form that opens one, and the switch of automatic ones.

import { ApiError, callApi, QUOTE_PATH, retryCall, sleep } from "./api.js";
import { createAmountInput, createButton, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createErrorCard,
  createRow,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, formatTime, parseAmount } from "./format.js";
import { checkPayeeName, holdSpendingLock, listManualReservations, refreshOrder } from "./order.js";
import { createBadge } from "./payees.js";

const OPENING_POLL_INTERVAL_MS = 200;
const REQUEST_KEY = "reservation";

const HUB_TEXT =
  "A hub: the money pays anyone whom this device can reach, but not the device itself.";

const PHASE_TEXTS = {
  opening: "Waits for the payee to accept it. Nothing is paid.",
  open: "It can be paid with no other device in reach, until",
  closing: "Closing. The unspent money returns once the route is in contact.",
  closed: "Closed.",
  failed: "Nothing was reserved.",
};

/** @param {Reservation} reservation */
export function createReservationCard(reservation) {
  const { id, phase, failure, paid_cents, unredeemed_cents } = reservation;
  const expiry = phase === "open" ? ` ${formatTime(reservation.expires_at)}.` : "";
  const close = async () => {
    await callApi(`/v1/reservations/${id}/close`, null, {});
  };
  const cents =
    phase === "open" ? reservation.available_cents : reservation.amount_cents - paid_cents;
  const phaseText = phase === "open" && reservation.is_hub ? "Open until" : PHASE_TEXTS[phase];
  const isEmpty = phase === "open" && cents === 0;
  return createCard(
    `reservation ${phase}`,
    createRow(createBadge(reservation.peer_key, reservation.peer), formatAmount(cents)),
    reservation.is_automatic &&
      createText("Automatic: the wallet takes it back when you need it elsewhere.", "muted"),
    reservation.is_hub &&
      createText(
        reservation.is_outgoing ? HUB_TEXT : "This device passes it on as a hub.",
        "muted",
      ),
    paid_cents > 0 && createRow("Paid from it", formatAmount(paid_cents)),
    !reservation.is_outgoing &&
      unredeemed_cents > 0 &&
      createRow("Not yet in your balance", formatAmount(unredeemed_cents)),
    createText(isEmpty ? "All of it is spent." : phaseText + expiry, "muted"),
    failure && createText(`${failure.message} ${failure.remedy}`, "failure"),
    ["opening", "open"].includes(phase) &&
      createElement(
        "details",
        {},
        createElement("summary", {}, "Close this reservation"),
        createForm("Return the unspent money", close),
      ),
  );
}

/**
 * @param {OrderActions["reserve"]} reserve
 * @param {boolean} isHub
 */
export function createReservationForm(reserve, isHub) {
  const [name, title, effect, action] = isHub
    ? ["hub_amount", "Use this device as a hub", HUB_TEXT, "Reserve at the hub"]
    : [
        "reserved_amount",
        "Reserve money at this payee",
        "You can then pay this payee with no other device in reach.",
        "Reserve",
      ];
  const amount = Object.assign(createAmountInput(name, false), { required: true });
  const submit = async () => reserve(parseAmount(amount.value), isHub);
  return createElement(
    "details",
    {},
    createElement("summary", {}, title),
    createText(`${effect} It stays your money.`, "muted"),
    createForm(action, submit, createElement("label", {}, "Amount to reserve", amount)),
  );
}

/**
 * Returns the notice of a failed reservation, with the amount that fits if that is less.
 * @param {StoredReservation["request"]} request
 * @param {Failure} failure
 * @param {AbortSignal} signal
 */
async function createFailureNotice({ target, amount_cents }, failure, signal) {
  /** @type {Quote | null} */
  const quote =
    failure.reason === "no_liquidity"
      ? await callApi(QUOTE_PATH, signal, { target }).catch(() => null)
      : null;
  const cents = quote?.reservable_cents ?? 0;
  const remedy =
    cents > 0 && cents < amount_cents ? `Up to ${formatAmount(cents)} fits.` : failure.remedy;
  return createErrorCard(`Nothing was reserved. ${failure.message} ${remedy}`);
}

/** @param {number} amountCents */
function createProgressCard(amountCents) {
  return createCard(
    "centered",
    createText("Reserving…", "verdict pending"),
    createText(formatAmount(amountCents), "amount"),
  );
}

/**
 * Returns the request whose progress a reload has interrupted.
 * @param {boolean} isReload
 * @returns {StoredReservation | null}
 */
export function findStoredReservation(isReload) {
  if (!isReload) {
    sessionStorage.removeItem(REQUEST_KEY);
  }
  return JSON.parse(sessionStorage.getItem(REQUEST_KEY) ?? "null");
}

/**
 * Opens a reservation, unless one was opened that the confirmation of `order` did not show. Returns
 * the notice of the result. Until the node has answered, `root` has no button, because the request
 * cannot be recalled.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {Order} order
 * @param {number} amountCents
 * @param {boolean} isHub
 */
export async function openReservation(root, signal, order, amountCents, isHub) {
  setChildren(root, createProgressCard(amountCents));
  const request = {
    target: order.target.address,
    amount_cents: amountCents,
    is_hub: isHub,
    sent_at_ms: Date.now(),
  };
  const earlierIds = order.reservations.map(({ id }) => id);
  const stored = { request, payeeKey: order.target.payee_key, earlierIds };
  const sendRequest = async () => {
    const current = await refreshOrder(order);
    checkPayeeName(order, current);
    const { reservations } = current;
    const other = reservations.find(({ id, failure }) => !failure && !earlierIds.includes(id));
    if (other) {
      const amount = formatAmount(other.amount_cents);
      throw new Error(`Nothing was sent, because another reservation of ${amount} came first.`);
    }
    stored.earlierIds = reservations.map(({ id }) => id);
    sessionStorage.setItem(REQUEST_KEY, JSON.stringify(stored));
    await callApi("/v1/reservations", null, request);
  };
  try {
    await holdSpendingLock(sendRequest);
  } catch (error) {
    if (!(error instanceof ApiError && error.isAmbiguous)) {
      sessionStorage.removeItem(REQUEST_KEY);
      return createErrorCard(error);
    }
  }
  return followReservation(root, signal, stored);
}

/**
 * Shows the progress of a request that was sent, and returns the notice of its result.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {StoredReservation} stored
 */
export async function followReservation(root, signal, { request, payeeKey, earlierIds }) {
  const amount = formatAmount(request.amount_cents);
  let isWaiting = true;
  const stopWaiting = () => {
    isWaiting = false;
  };
  setChildren(
    root,
    createProgressCard(request.amount_cents),
    createButton("Continue without waiting", stopWaiting),
  );
  const findReservation = async () => {
    /** @type {Reservation[]} */
    const all = await retryCall(() => callApi("/v1/reservations", signal), signal);
    return listManualReservations(all, payeeKey).find(
      ({ id, amount_cents }) => amount_cents === request.amount_cents && !earlierIds.includes(id),
    );
  };
  let reservation = await findReservation();
  while (isWaiting && reservation?.phase === "opening") {
    await sleep(signal, OPENING_POLL_INTERVAL_MS);
    reservation = await findReservation();
  }
  sessionStorage.removeItem(REQUEST_KEY);
  if (!reservation) {
    const advice = `${amount} may have been reserved. Look at the Balance tab before you reserve again.`;
    return createCard("warning", advice);
  }
  if (reservation.failure) {
    return createFailureNotice(request, reservation.failure, signal);
  }
  const { phase } = reservation;
  const holder = reservation.is_hub ? "hub" : "payee";
  return phase === "open"
    ? createCard("success", `${amount} is reserved at this ${holder}. Nothing is paid yet.`)
    : createCard("warning", `Your reservation of ${amount}: ${PHASE_TEXTS[phase]}`);
}

/** @param {boolean} isEnabled */
export function createAutomaticSwitch(isEnabled) {
  const submit = async () => {
    await callApi("/v1/reservations/automatic", null, { is_enabled: !isEnabled });
  };
  return createCard(
    "setting",
    createRow("Automatic reservations", isEnabled ? "On" : "Off"),
    createText(
      "When purchases are slow, the wallet reserves at your vendors. The money stays yours.",
      "muted",
    ),
    createForm(isEnabled ? "Turn off" : "Turn on", submit),
  );
}
