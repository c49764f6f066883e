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
import { createBadge } from "./payees.js";

const OPENING_POLL_INTERVAL_MS = 200;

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
  return createCard(
    `reservation ${phase}`,
    createRow(createBadge(reservation.peer_key, reservation.peer), formatAmount(cents)),
    reservation.is_automatic &&
      createText("Automatic: the wallet takes it back when you need it elsewhere.", "muted"),
    paid_cents > 0 && createRow("Paid from it", formatAmount(paid_cents)),
    !reservation.is_outgoing &&
      unredeemed_cents > 0 &&
      createRow("Not yet in your balance", formatAmount(unredeemed_cents)),
    createText(PHASE_TEXTS[phase] + expiry, "muted"),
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

/** @param {(amountCents: number) => void} reserve */
export function createReservationForm(reserve) {
  const amount = Object.assign(createAmountInput("reserved_amount", false), { required: true });
  const submit = async () => reserve(parseAmount(amount.value));
  return createElement(
    "details",
    {},
    createElement("summary", {}, "Reserve money at this payee"),
    createText(
      "You can then pay this payee with no other device in reach. It stays your money.",
      "muted",
    ),
    createForm("Reserve", submit, createElement("label", {}, "Amount to reserve", amount)),
  );
}

/**
 * Returns the notice of a failed reservation, with the amount that fits if that is less.
 * @param {{ target: string, amount_cents: number }} request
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

/**
 * Opens a reservation, and returns the notice of its result. Until the node has answered, `root` has
 * no button, because the request cannot be recalled.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {{ target: string, amount_cents: number }} request
 */
export async function openReservation(root, signal, request) {
  const amount = formatAmount(request.amount_cents);
  setChildren(
    root,
    createCard(
      "centered",
      createText("Reserving…", "verdict pending"),
      createText(amount, "amount"),
    ),
  );
  /** @type {Reservation | undefined} */
  let reservation;
  try {
    reservation = await callApi("/v1/reservations", null, request);
  } catch (error) {
    const isAmbiguous = error instanceof ApiError && error.isAmbiguous;
    const advice = `${amount} may have been reserved. Look at the Balance tab before you reserve again.`;
    return createErrorCard(isAmbiguous ? advice : error);
  }
  let isWaiting = true;
  root.append(
    createButton("Continue without waiting", () => {
      isWaiting = false;
    }),
  );
  const id = reservation?.id;
  while (isWaiting && reservation?.phase === "opening") {
    await sleep(signal, OPENING_POLL_INTERVAL_MS);
    /** @type {Reservation[]} */
    const all = await retryCall(() => callApi("/v1/reservations", signal), signal);
    reservation = all.find((other) => other.id === id);
  }
  if (reservation?.failure) {
    return createFailureNotice(request, reservation.failure, signal);
  }
  const phase = reservation?.phase ?? "closed";
  return phase === "open"
    ? createCard("success", `${amount} is reserved at this payee. Nothing is paid yet.`)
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
