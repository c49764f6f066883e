// Shows the tab that the URL's fragment names.

import { showBalance } from "./balance.js";
import { showChannels } from "./channels.js";
import { showHistory } from "./history.js";
import { language, selectLanguage, translate, translateDocument } from "./language.js";
import { followNode, importState } from "./origin.js";
import { showPay } from "./pay.js";
import { loadPayees } from "./payees.js";
import { showPreparation } from "./prepare.js";
import { showScanner } from "./scanner.js";
import { showScreen } from "./screen.js";
import { adoptToken, isTill } from "./signature.js";
import { showTill } from "./till.js";
import { showTown } from "./town.js";

/** @type {Map<string, Tab>} */
const TABS = new Map([
  ["#balance", showBalance],
  ["#pay", showPay],
  ["#scan", showScanner],
  ["#receive", showTill],
  ["#history", showHistory],
  ["#channels", showChannels],
  ["#prepare", showPreparation],
  ["#town", showTown],
]);

/** @param {boolean} isReload */
function showCurrentTab(isReload) {
  adoptToken();
  const requested = TABS.has(location.hash) ? location.hash : "#balance";
  const fragment = isTill() ? "#receive" : requested;
  document.body.classList.toggle("till", isTill());

  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === fragment ? "page" : null;
  }
  document.querySelector("h1")?.replaceChildren(translate(`tab.${fragment.slice(1)}`));
  showScreen(async (root, signal) => {
    // Without the address book, views show addresses instead of names.
    await loadPayees(signal).catch(() => signal.throwIfAborted());
    await (TABS.get(fragment) ?? showBalance)(root, signal, isReload);
  });
}

await importState();
if (selectLanguage() !== language) {
  location.reload();
} else {
  translateDocument();
  addEventListener("hashchange", () => showCurrentTab(false));
  showCurrentTab(true);
  followNode();
}
