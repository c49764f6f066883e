// The Balance tab.

import { callApi, watchData } from "./api.js";
import { createLockCards } from "./channels.js";
import {
  createCard,
  createElement,
  createRow,
  createSection,
  createText,
  createWarningCards,
  setChildren,
} from "./dom.js";
import { formatAmount } from "./format.js";
import { createEntryCard } from "./history.js";
import { createPaymentCard } from "./payment.js";
import { createReservationCard, selectOwnReservations } from "./reservations.js";

const RECENT_ENTRY_COUNT = 3;

/** @param {Info["balance"]} balance */
function createBalanceCard(balance) {
  return createCard(
    "balance",
    createText(formatAmount(balance.balance_cents), "amount"),
    createRow("You can send up to", formatAmount(balance.max_sendable_cents)),
    createRow("You can receive up to", formatAmount(balance.max_receivable_cents)),
    balance.unconfirmed_cents > 0 &&
      createRow("Not yet confirmed by peers", formatAmount(balance.unconfirmed_cents)),
    balance.closing_cents > 0 &&
      createRow("In closing channels", formatAmount(balance.closing_cents)),
    balance.locked_cents > 0 && createRow("Locked in payments", formatAmount(balance.locked_cents)),
    balance.reserved_cents > 0 &&
      createRow("Reserved at payees", formatAmount(balance.reserved_cents)),
    balance.relayed_cents > 0 &&
      createRow("Held for others' reservations", formatAmount(balance.relayed_cents)),
    balance.unredeemed_cents > 0 &&
      createRow("Not yet in your balance", `+${formatAmount(balance.unredeemed_cents)}`),
    balance.account_cents > 0 &&
      createRow("In your ledger account", formatAmount(balance.account_cents)),
    balance.proposed_cents > 0 &&
      createRow("Of that, proposed for channels", formatAmount(balance.proposed_cents)),
    createElement(
      "div",
      { className: "actions" },
      createElement("a", { href: "#pay" }, "Send money"),
      createElement("a", { href: "#receive" }, "Request money"),
    ),
  );
}

/** @param {AbortSignal} signal */
async function loadBalance(signal) {
  /** @type {[Info, Channel[], Payment[], Reservation[], HistoryPage]} */
  const [{ balance, warnings }, channels, payments, all, { entries }] = await Promise.all([
    callApi("/v1/info", signal),
    callApi("/v1/channels", signal),
    callApi("/v1/payments", signal),
    callApi("/v1/reservations", signal),
    callApi(`/v1/history?limit=${RECENT_ENTRY_COUNT}`, signal),
  ]);
  return {
    balance,
    warnings,
    channels,
    payments,
    reservations: selectOwnReservations(all),
    entries,
  };
}

/** @type {View} */
export function showBalance(root, signal) {
  /** @param {Awaited<ReturnType<typeof loadBalance>>} data */
  const show = ({ balance, warnings, channels, payments, reservations, entries }) =>
    setChildren(
      root,
      ...createWarningCards(warnings),
      createBalanceCard(balance),
      createSection("Reserved", reservations.map(createReservationCard)),
      createSection("Locked funds", channels.flatMap(createLockCards)),
      createSection(
        "Payments in progress",
        payments.map((payment) => createPaymentCard(payment, signal)),
      ),
      createSection(
        "Recent",
        entries.map((entry) => createEntryCard(entry, signal)),
      ),
    );
  return watchData(() => loadBalance(signal), show, signal);
}
