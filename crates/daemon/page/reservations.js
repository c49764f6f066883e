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
import { formatAmount, parseAmount } from "./format.js";
import { translate } from "./language.js";
import { createFailureCard } from "./messages.js";
import { checkPayeeName, holdSpendingLock, listManualReservations, refreshOrder } from "./order.js";
import { createBadge, formatNode } from "./payees.js";
import { reservationTracker } from "./results.js";

const OPENING_POLL_INTERVAL_MS = 200;
const REQUEST_KEY = "reservation";

const HUB_TEXT = translate("reservations.hub_effect");

/** @param {Reservation} reservation */
function describePhase({ phase, is_hub, expires_at, peer, peer_key }) {
  const key = `reservations.phase.${phase === "open" && is_hub ? "open_hub" : phase}`;
  return translate(key, { time: expires_at, name: formatNode(peer_key, peer) });
}

/** @param {Reservation} reservation */
export function createReservationCard(reservation) {
  const { id, phase, failure, paid_cents, unredeemed_cents } = reservation;

  const close = async () => {
    await callApi(`/v1/reservations/${id}/close`, null, {});
  };
  const cents =
    phase === "open" ? reservation.available_cents : reservation.amount_cents - paid_cents;

  const isEmpty = phase === "open" && cents === 0;
  return createCard(
    `reservation ${phase}`,
    createRow(createBadge(reservation.peer_key, reservation.peer), formatAmount(cents)),
    reservation.is_automatic && createText(translate("reservations.automatic"), "muted"),
    reservation.is_hub &&
      createText(reservation.is_outgoing ? HUB_TEXT : translate("reservations.own_hub"), "muted"),
    paid_cents > 0 && createRow(translate("reservations.paid"), formatAmount(paid_cents)),
    !reservation.is_outgoing &&
      unredeemed_cents > 0 &&
      createRow(translate("reservations.unredeemed"), formatAmount(unredeemed_cents)),
    createText(isEmpty ? translate("reservations.spent") : describePhase(reservation), "muted"),
    failure && createFailureCard(failure),
    ["opening", "open"].includes(phase) &&
      createElement(
        "details",
        {},
        createElement("summary", {}, translate("reservations.close_title")),
        createForm(translate("reservations.close"), close),
      ),
  );
}

/**
 * Returns those of `reservations` that this tab has shown as opening, and that have failed since.
 * @param {Reservation[]} reservations
 */
export function listFailedReservations(reservations) {
  for (const { id, is_outgoing, is_automatic, phase } of reservations) {
    if (is_outgoing && !is_automatic && phase === "opening") {
      reservationTracker.addId(id);
    }
  }
  const ids = reservationTracker.listIds();
  return reservations.filter(({ id, failure }) => failure && ids.includes(id));
}

/**
 * @param {OrderActions["reserve"]} reserve
 * @param {boolean} isHub
 */
export function createReservationForm(reserve, isHub) {
  const [name, title, effect, action] = isHub
    ? [
        "hub_amount",
        translate("reservations.hub_title"),
        HUB_TEXT,
        translate("reservations.reserve_at_hub"),
      ]
    : [
        "reserved_amount",
        translate("reservations.title"),
        translate("reservations.payee_effect"),
        translate("reservations.reserve"),
      ];
  const amount = Object.assign(createAmountInput(name, false), { required: true });
  const submit = async () => reserve(parseAmount(amount.value), isHub);
  return createElement(
    "details",
    {},
    createElement("summary", {}, title),
    createText(translate("reservations.effect", { effect }), "muted"),
    createForm(
      action,
      submit,
      createElement("label", {}, translate("reservations.amount"), amount),
    ),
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
  const next_step =
    cents > 0 && cents < amount_cents
      ? { code: "reserve_up_to", parameters: { amount_cents: String(cents) }, text: "" }
      : failure.next_step;
  return createFailureCard({ ...failure, next_step }, translate("reservations.phase.failed"));
}

/** @param {number} amountCents */
function createProgressCard(amountCents) {
  return createCard(
    "centered",
    createText(translate("reservations.reserving"), "verdict pending"),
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
      throw new Error(
        translate("reservations.other_came_first", { amount_cents: other.amount_cents }),
      );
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
  const { amount_cents } = request;
  let isWaiting = true;
  const stopWaiting = () => {
    isWaiting = false;
  };
  setChildren(
    root,
    createProgressCard(request.amount_cents),
    createButton(translate("reservations.stop_waiting"), stopWaiting),
  );
  const findReservation = async () => {
    /** @type {Reservation[]} */
    const all = await retryCall(() => callApi("/v1/reservations", signal), signal);
    return listManualReservations(all, payeeKey).find(
      (it) => it.amount_cents === amount_cents && !earlierIds.includes(it.id),
    );
  };
  let reservation = await findReservation();
  while (isWaiting && reservation?.phase === "opening") {
    reservationTracker.addId(reservation.id);
    await sleep(signal, OPENING_POLL_INTERVAL_MS);
    reservation = await findReservation();
  }
  sessionStorage.removeItem(REQUEST_KEY);
  if (!reservation) {
    const advice = translate("reservations.uncertain", { amount_cents });
    return createCard("warning", advice);
  }
  if (reservation.failure) {
    reservationTracker.removeId(reservation.id);
    return createFailureNotice(request, reservation.failure, signal);
  }
  const { phase } = reservation;
  const key = reservation.is_hub ? "reservations.opened_hub" : "reservations.opened";
  return phase === "open"
    ? createCard("success", translate(key, { amount_cents }))
    : createCard(
        "warning",
        translate("reservations.result", { amount_cents, phase: describePhase(reservation) }),
      );
}

/** @param {boolean} isEnabled */
export function createAutomaticSwitch(isEnabled) {
  const submit = async () => {
    await callApi("/v1/reservations/automatic", null, { is_enabled: !isEnabled });
  };
  return createCard(
    "setting",
    createRow(
      translate("reservations.switch"),
      isEnabled ? translate("common.on") : translate("common.off"),
    ),
    createText(translate("reservations.switch_explanation"), "muted"),
    createForm(
      isEnabled ? translate("reservations.turn_off") : translate("reservations.turn_on"),
      submit,
    ),
  );
}
