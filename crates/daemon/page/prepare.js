// Preparing for an outage: the plan, the purchases that add to it, and the reservations that it opens.

import { ApiError, callApi, watchData } from "./api.js";
import { createAmountInput, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createRow,
  createSection,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount, parseAmount } from "./format.js";
import { translate } from "./language.js";
import { createWarningCards, formatMessage } from "./messages.js";
import { createBadge, findPayee, formatNode, loadPayees, resolvePayee } from "./payees.js";
import { createReservationCard } from "./reservations.js";

const PATH = "/v1/prepare";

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
    purchase_count > 0
      ? translate("prepare.purchases", { count: purchase_count })
      : translate("prepare.no_purchase");
  const reason = is_hub ? translate("prepare.hub") : purchaseText;
  return createCard(
    "plan",
    createRow(createBadge(payee_key, payee), amount_cents > 0 && `+${formatAmount(amount_cents)}`),
    createText(translate("prepare.reason", { reason, amount_cents: existing_cents }), "muted"),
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
    translate("prepare.add"),
    submit,
    createElement("label", {}, translate("prepare.vendor"), payee),
    createElement("label", {}, translate("prepare.usual_amount"), amount),
  );
  return createElement(
    "details",
    {},
    createElement("summary", {}, translate("prepare.add_title")),
    form,
  );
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
      throw new ApiError(
        "conflict",
        translate("prepare.renamed", { name: renamed.savedName ?? "" }),
      );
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
        ...omitted.map(([, name]) => translate("prepare.omitted", { name })),
        ...[...removedNames].map((name) => translate("prepare.removed", { name })),
      ],
      opened: openedIds && all.filter(({ id }) => openedIds?.includes(id)),
    };
  };
  const [planSlot, roomSlot] = [createElement("div", {}), createElement("div", {})];
  /** @param {Awaited<ReturnType<typeof load>>} data */
  const show = ({ plan, shownPayees, warnings, opened }) => {
    const { reservations, vendor_budget_cents, unfunded_payee_count, room } = plan;
    const emptyText =
      unfunded_payee_count > 0 ? translate("prepare.no_budget") : translate("prepare.no_vendor");
    const totalCents = reservations.reduce((sum, { amount_cents }) => sum + amount_cents, 0);
    const label =
      totalCents > 0
        ? translate("prepare.reserve", { amount_cents: totalCents })
        : translate("prepare.ask");
    const canReserve = totalCents > 0 || (vendor_budget_cents > 0 && !opened);
    setChildren(
      planSlot,
      ...reservations.map(createPlanCard),
      reservations.length === 0 && createCard("advice", emptyText),
      ...createWarningCards(warnings),
      vendor_budget_cents > 0 &&
        createText(translate("prepare.budget", { amount_cents: vendor_budget_cents }), "muted"),
      canReserve && createForm(label, () => reserve(shownPayees)),
      opened?.length === 0 && createCard("success", translate("prepare.asked")),
      opened && createSection(translate("prepare.result"), opened.map(createReservationCard)),
    );
    const className = room.is_vendor && !room.has_room ? "warning" : "";
    setChildren(
      roomSlot,
      createSection(translate("prepare.selling"), [
        createCard(className, formatMessage(room.coded_explanation)),
      ]),
    );
  };
  setChildren(
    root,
    createText(translate("prepare.introduction")),
    planSlot,
    createPurchaseForm(addPurchase, signal),
    roomSlot,
  );
  return watchData(load, show, signal);
}
