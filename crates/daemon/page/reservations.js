// Reservations: their cards, and the form that opens one.

import { callApi } from "./api.js";
import { createAmountInput, createForm } from "./controls.js";
import { createCard, createElement, createRow, createText } from "./dom.js";
import { formatAmount, formatTime, parseAmount } from "./format.js";
import { createBadge } from "./payees.js";

const REQUESTED_KEY = "reservation";

const PHASE_TEXTS = {
  opening: "On its way to the payee.",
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

/**
 * Returns a collapsed form that reserves money at `target`, and then shows the Balance tab.
 * @param {string} target
 */
export function createReservationForm(target) {
  const amount = Object.assign(createAmountInput("reserved_amount", false), { required: true });
  const submit = async () => {
    /** @type {Reservation} */
    const { id } = await callApi("/v1/reservations", null, {
      target,
      amount_cents: parseAmount(amount.value),
    });
    sessionStorage.setItem(REQUESTED_KEY, id);
    location.hash = "#balance";
  };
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
 * Returns the wallet's own reservations. A failed one is left out unless this tab asked for it.
 * @param {Reservation[]} reservations
 */
export function selectOwnReservations(reservations) {
  const requestedId = sessionStorage.getItem(REQUESTED_KEY);
  return reservations.filter(
    ({ id, is_outgoing, failure }) => is_outgoing && (!failure || id === requestedId),
  );
}
