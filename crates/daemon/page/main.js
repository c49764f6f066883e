// Shows the view that the URL's fragment names.

import { adoptToken } from "./api.js";
import { createElement, createErrorCard, setChildren } from "./dom.js";
import { showBalance, showChannels, showHistory } from "./overview.js";
import { showPay } from "./pay.js";
import { showTill } from "./till.js";

/** @type {Map<string, View>} */
const VIEWS = new Map([
  ["#balance", showBalance],
  ["#pay", showPay],
  ["#receive", showTill],
  ["#history", showHistory],
  ["#channels", showChannels],
]);

let controller = new AbortController();

async function showCurrentView() {
  adoptToken();
  controller.abort();
  controller = new AbortController();
  const fragment = VIEWS.has(location.hash) ? location.hash : "#balance";
  const root = createElement("div", {});
  for (const link of document.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === fragment ? "page" : null;
    if (link.ariaCurrent) {
      document.getElementById("view")?.replaceChildren(createElement("h1", {}, link.text), root);
    }
  }
  const view = VIEWS.get(fragment) ?? showBalance;
  await view(root, controller.signal).catch((error) => setChildren(root, createErrorCard(error)));
}

addEventListener("hashchange", showCurrentView);
await showCurrentView();
