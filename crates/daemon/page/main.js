// Shows the view that the URL's fragment names.

import { adoptToken } from "./api.js";
import { createElement, createErrorCard, setChildren } from "./dom.js";
import { showBalance, showChannels, showHistory } from "./overview.js";
import { showPay } from "./pay.js";
import { loadPayees } from "./payees.js";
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
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === fragment ? "page" : null;
    if (link.ariaCurrent) {
      const title = createElement("h1", {}, link.textContent.trim());
      document.getElementById("view")?.replaceChildren(title, root);
    }
  }
  const view = VIEWS.get(fragment) ?? showBalance;
  const { signal } = controller;
  // Without the address book, views show addresses instead of names.
  await loadPayees(signal).catch(() => {});
  await view(root, signal).catch((error) => setChildren(root, createErrorCard(error)));
}

addEventListener("hashchange", showCurrentView);
await showCurrentView();
