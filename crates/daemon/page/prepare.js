// Preparing for an outage: the plan, the purchases that add to it, and the reservations that it opens.

import { ApiError, callApi, watchData } from "./api.js";
import { createAmountInput, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createRow,
  createSection,
  createText,
  createWarningCards,
  setChildren,
} from "./dom.js";
import { formatAmount, formatCount, parseAmount } from "./format.js";
import { createBadge, findPayee, formatNode, loadPayees, resolvePayee } from "./payees.js";
import { createReservationCard } from "./reservations.js";

const PATH = "/v1/prepare";
const NO_VENDOR_TEXT =
  "No vendor is known yet. Add yours below. A paid invoice counts as a purchase, but a payment to an address does not.";
const NO_BUDGET_TEXT = "Too little of your money is left to reserve at your vendors.";
const OMISSION_TEXT =
  "is not in the plan: too little of your money is left to reserve, or your own channel with this vendor holds enough.";
const REMOVAL_TEXT =
  "was removed from the plan, because its address is no longer saved under that name.";
const ASKED_TEXT =
  "Nothing is reserved yet. The wallet reserves at vendors as your channel peers name them.";

/**
 * Whether the address book has changed since it gave `key` the name `savedName`.
 * @param {{key: string, savedName: string | undefined}} payee
 */
function hasLostName({ key, savedName }) {
  return savedName !== undefined && savedName !== findPayee(key)?.name;
}

/** @param {PlannedReservation} planned */
function createPlanCard(planned) {
  const { payee, payee_key, is_hub, purchase_count, existing_cents, amount_cents } = planned;
  const purchaseText =
    purchase_count > 0 ? formatCount(purchase_count, "purchase") : "No purchase with this wallet";
  const reason = is_hub ? "A hub, which pays the vendors in its reach" : purchaseText;
  return createCard(
    "plan",
    createRow(createBadge(payee_key, payee), amount_cents > 0 && `+${formatAmount(amount_cents)}`),
    createText(`${reason} · ${formatAmount(existing_cents)} reserved`, "muted"),
  );
}

/**
 * @param {(purchase: PastPurchase) => Promise<void>} addPurchase
 * @param {AbortSignal} signal
 */
function createPurchaseForm(addPurchase, signal) {
  const payee = createElement("input", { name: "payee", required: true, autocomplete: "off" });
  const amount = Object.assign(createAmountInput("amount", false), { required: true });
  const submit = async () => {
    await addPurchase({
      payee: await resolvePayee(payee.value, signal),
      amount_cents: parseAmount(amount.value),
    });
    form.reset();
  };
  const form = createForm(
    "Add to the plan",
    submit,
    createElement("label", {}, "The vendor's address or saved name", payee),
    createElement("label", {}, "What you usually pay there", amount),
  );
  return createElement("details", {}, createElement("summary", {}, "Add a vendor"), form);
}

/** @type {View} */
export function showPreparation(root, signal) {
  /** @type {{purchase: PastPurchase, key: string, name: string, savedName: string | undefined}[]} */
  let additions = [];
  /** @type {Set<string>} */
  const removedNames = new Set();
  /** @type {(string | null)[] | null} Null until the preparation has started. */
  let openedIds = null;
  /** @param {PastPurchase} purchase */
  const addPurchase = async (purchase) => {
    await callApi(PATH, signal, { purchases: [purchase], is_dry_run: true });
    /** @type {Target} */
    const { payee, payee_key } = await callApi("/v1/decode", signal, { text: purchase.payee });
    const name = formatNode(payee_key, payee);
    additions.push({ purchase, key: payee_key, name, savedName: findPayee(payee_key)?.name });
    removedNames.delete(name);
  };
  /** Reads the address book, and returns the purchases whose payees still have their names. */
  const refreshPurchases = async () => {
    await loadPayees(signal);
    for (const { name } of additions.filter(hasLostName)) {
      removedNames.add(name);
    }
    additions = additions.filter((addition) => !hasLostName(addition));
    return additions.map(({ purchase }) => purchase);
  };
  /** @param {{key: string, savedName: string | undefined}[]} shownPayees */
  const reserve = async (shownPayees) => {
    const purchases = await refreshPurchases();
    const renamed = shownPayees.find(hasLostName);
    if (renamed) {
      const cause = `an address is no longer saved as "${renamed.savedName}"`;
      throw new ApiError("conflict", `Nothing was reserved, because ${cause}.`);
    }
    /** @type {Preparation} */
    const { reservations } = await callApi(PATH, null, { purchases });
    openedIds = reservations.map(({ id }) => id);
  };
  const load = async () => {
    const purchases = await refreshPurchases();
    const added = [...new Map(additions.map(({ key, name }) => [key, name]))];
    /** @type {[Preparation, Reservation[]]} */
    const [plan, all] = await Promise.all([
      callApi(PATH, signal, { purchases, is_dry_run: true }),
      callApi("/v1/reservations", signal),
    ]);
    const omitted = added.filter(([key]) => !plan.reservations.some((it) => it.payee_key === key));
    return {
      plan,
      shownPayees: plan.reservations.map(({ payee_key }) => ({
        key: payee_key,
        savedName: findPayee(payee_key)?.name,
      })),
      warnings: [
        ...omitted.map(([, name]) => `${name} ${OMISSION_TEXT}`),
        ...[...removedNames].map((name) => `${name} ${REMOVAL_TEXT}`),
      ],
      opened: openedIds && all.filter(({ id }) => openedIds?.includes(id)),
    };
  };
  const [planSlot, roomSlot] = [createElement("div", {}), createElement("div", {})];
  /** @param {Awaited<ReturnType<typeof load>>} data */
  const show = ({ plan, shownPayees, warnings, opened }) => {
    const { reservations, vendor_budget_cents, unfunded_payee_count, room } = plan;
    const emptyText = unfunded_payee_count > 0 ? NO_BUDGET_TEXT : NO_VENDOR_TEXT;
    const totalCents = reservations.reduce((sum, { amount_cents }) => sum + amount_cents, 0);
    const label = totalCents > 0 ? `Reserve ${formatAmount(totalCents)}` : "Ask for vendors";
    const canReserve = totalCents > 0 || (vendor_budget_cents > 0 && !opened);
    setChildren(
      planSlot,
      ...reservations.map(createPlanCard),
      reservations.length === 0 && createCard("advice", emptyText),
      ...createWarningCards(warnings),
      vendor_budget_cents > 0 &&
        createText(
          `Up to ${formatAmount(vendor_budget_cents)} more goes to vendors that your channel peers name within 15 minutes.`,
          "muted",
        ),
      canReserve && createForm(label, () => reserve(shownPayees)),
      opened?.length === 0 && createCard("success", ASKED_TEXT),
      opened && createSection("Result", opened.map(createReservationCard)),
    );
    const className = room.is_vendor && !room.has_room ? "warning" : "";
    setChildren(roomSlot, createSection("If you sell", [createCard(className, room.explanation)]));
  };
  setChildren(
    root,
    createText(
      "Money reserved at a vendor pays there with no other device in reach. It stays yours.",
    ),
    planSlot,
    createPurchaseForm(addPurchase, signal),
    roomSlot,
  );
  return watchData(load, show, signal);
}
