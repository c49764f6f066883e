// Shows one screen at a time. Replacing a screen ends its calls, so none can draw over a later one.

import { createElement, createErrorCard, setChildren } from "./dom.js";

let controller = new AbortController();

/** @param {View} view */
export function showScreen(view) {
  controller.abort();
  controller = new AbortController();
  const root = createElement("div", {});
  document.getElementById("screen")?.replaceChildren(root);
  scrollTo(0, 0);
  view(root, controller.signal).catch((error) => setChildren(root, createErrorCard(error)));
}
