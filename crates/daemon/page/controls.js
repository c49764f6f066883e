// Buttons and forms. A button that has just appeared takes no tap, because that tap was aimed at
// whatever the screen showed there before.

import { createElement, createErrorCard, setChildren } from "./dom.js";

/** Longer than the gap of a double tap, and than the reaction to a change of the screen. */
const TAP_GUARD_MS = 500;

/** So many taps in a row on a new button are aimed at it. */
const DELIBERATE_TAP_COUNT = 4;
const TAP_POLL_INTERVAL_MS = 50;

/** @type {PointerEvent[]} */
let recentTaps = [];
addEventListener(
  "pointerdown",
  (tap) => {
    recentTaps = [...recentTaps, tap].slice(-DELIBERATE_TAP_COUNT);
  },
  { capture: true },
);

/**
 * Disables `button` until it has been shown for `TAP_GUARD_MS` without a tap on the screen, or the
 * user keeps tapping it.
 * @param {HTMLButtonElement} button
 */
function guardButton(button) {
  const startTimeMs = performance.now();
  /** @param {PointerEvent} tap */
  const isOnButton = ({ x, y, timeStamp }) => {
    const { left, right, top, bottom } = button.getBoundingClientRect();
    return timeStamp > startTimeMs && x >= left && x <= right && y >= top && y <= bottom;
  };
  const enableButton = () => {
    const isTapping = performance.now() < (recentTaps.at(-1)?.timeStamp ?? 0) + TAP_GUARD_MS;
    button.disabled = isTapping && recentTaps.filter(isOnButton).length < DELIBERATE_TAP_COUNT;
    if (button.disabled) {
      setTimeout(enableButton, TAP_POLL_INTERVAL_MS);
    }
  };
  button.disabled = true;
  setTimeout(enableButton, TAP_GUARD_MS);
  return button;
}

/**
 * @param {Child} label
 * @param {() => void} onclick
 */
export function createButton(label, onclick, className = "secondary") {
  return guardButton(createElement("button", { type: "button", className, onclick }, label));
}

/**
 * Returns a form that is disabled while `submit` runs, and shows what `submit` throws.
 * @param {string} buttonLabel
 * @param {() => Promise<void>} submit
 * @param {...Child} fields
 */
export function createForm(buttonLabel, submit, ...fields) {
  const button = guardButton(createElement("button", { type: "submit" }, buttonLabel));
  const errorSlot = createElement("div", {});
  const form = createElement("form", {}, ...fields, errorSlot, button);
  form.addEventListener("input", () => setChildren(errorSlot));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    button.disabled = true;
    setChildren(errorSlot);
    try {
      await submit();
    } catch (error) {
      setChildren(errorSlot, createErrorCard(error));
    }
    guardButton(button);
  });
  return form;
}

/**
 * @param {string} name
 * @param {boolean} required
 */
export function createAmountInput(name, required) {
  const style = required ? { className: "amount", placeholder: "0.00" } : {};
  return createElement("input", {
    ...style,
    name,
    required,
    inputMode: "decimal",
    autocomplete: "off",
  });
}
