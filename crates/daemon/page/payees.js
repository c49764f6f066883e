// The address book, and the names that it gives to nodes.

import { ApiError, callApi } from "./api.js";
import { createButton, createForm } from "./controls.js";
import { createElement } from "./dom.js";
import { translate } from "./language.js";

const CLAIMED_NAMES_KEY = "claimed-names";
const MAX_CLAIMED_NAME_COUNT = 200;

/** @type {Payee[]} */
let payees = [];

/**
 * Reads the address book again, because another tab or the command line may have changed it. One
 * that the node cannot read has no names.
 * @param {AbortSignal | null} signal
 */
export async function loadPayees(signal) {
  try {
    payees = await callApi("/v1/payees", signal);
  } catch (error) {
    if (!(error instanceof ApiError) || error.isAmbiguous) {
      throw error;
    }
    payees = [];
  }
  return payees;
}

/**
 * A short address can be forged with enough computation, so a name needs the whole key.
 * @param {string} key
 */
export function findPayee(key) {
  return payees.find((payee) => payee.key === key);
}

/** @returns {Map<string, string>} The names in the codes that this browser has read, by key. */
function loadClaimedNames() {
  return new Map(JSON.parse(localStorage.getItem(CLAIMED_NAMES_KEY) ?? "[]"));
}

/** @param {Target} target */
export function storeClaimedName({ payee_key, claimed_name }) {
  if (claimed_name) {
    const others = [...loadClaimedNames()].filter(([key]) => key !== payee_key);
    const entries = [...others, [payee_key, claimed_name]].slice(-MAX_CLAIMED_NAME_COUNT);
    localStorage.setItem(CLAIMED_NAMES_KEY, JSON.stringify(entries));
  }
}

/**
 * Returns six digits that tell nodes without a name apart. They catch a mix-up, not a forgery.
 * @param {string} shortAddress
 */
function formatNumber(shortAddress) {
  const digits = String(Number.parseInt(shortAddress, 16) % 1e6).padStart(6, "0");
  return translate("payees.number", { number: `${digits.slice(0, 3)}-${digits.slice(3)}` });
}

/**
 * @param {string} key
 * @param {string} shortAddress
 */
export function formatNode(key, shortAddress) {
  const claimedName = loadClaimedNames().get(key);
  // The isolates keep the name's direction from reordering the text around it.
  const claim = claimedName && `\u2068${claimedName}\u2069 (${translate("payees.unverified")})`;
  return findPayee(key)?.name ?? claim ?? formatNumber(shortAddress);
}

/**
 * Names a node in an explanation, which has no key. No decision to pay may rest on that name.
 * @param {string} shortAddress
 */
export function formatShortAddress(shortAddress) {
  return formatNode(
    payees.find((it) => it.short_address === shortAddress)?.key ?? "",
    shortAddress,
  );
}

/**
 * Returns the name after a dot whose colours follow from the address, so that a payer can compare
 * it with the one on the payee's screen.
 * @param {string} key
 * @param {string} shortAddress
 * @param {string | null} ownName The name of this wallet, if the badge is its own.
 */
export function createBadge(key, shortAddress, ownName = null) {
  const name = ownName ?? findPayee(key)?.name;
  const claimedName = name ? undefined : loadClaimedNames().get(key);
  const label = createElement("bdi", {}, name ?? claimedName ?? formatNumber(shortAddress));
  const tag = claimedName ? createElement("small", {}, translate("payees.unverified")) : null;
  const badge = createElement(
    "span",
    { className: "badge" },
    createElement("span", {}, label, tag),
  );
  for (const [index, digits] of [shortAddress.slice(0, 6), shortAddress.slice(6)].entries()) {
    badge.style.setProperty(`--hue-${index}`, String(Number.parseInt(digits, 16) % 360));
  }
  return badge;
}

/**
 * Returns a collapsed form that saves the payee of `target` under a name, or removes it if it is saved.
 * @param {Target} target
 * @param {AbortSignal} signal
 * @param {(isSaved: boolean) => void | Promise<void>} handleChange
 */
export function createPayeeEditor({ address, payee_key, claimed_name }, signal, handleChange) {
  const payee = findPayee(payee_key);
  const name = createElement("input", {
    name: "name",
    required: true,
    maxLength: 40,
    value: claimed_name ?? "",
  });
  const submit = async () => {
    await (payee
      ? callApi(`/v1/payees/${payee.key}`, signal, undefined, "DELETE")
      : callApi("/v1/payees", signal, { name: name.value, address }));
    await loadPayees(signal);
    await handleChange(!payee);
  };
  const form = payee
    ? createForm(translate("payees.remove"), submit)
    : createForm(
        translate("payees.save"),
        submit,
        createElement("label", {}, translate("payees.name"), name),
      );
  const summary = createElement(
    "summary",
    {},
    payee ? translate("payees.remove_title") : translate("payees.save_title"),
  );
  return createElement("details", {}, summary, form);
}

/**
 * @param {Payee[]} shownPayees
 * @param {(name: string) => void} selectName
 */
export function createPayeeButtons(shownPayees, selectName) {
  return shownPayees.map(({ key, short_address, name }) =>
    createButton(createBadge(key, short_address), () => selectName(name), "payee"),
  );
}

/**
 * Returns the address of the payee named `text`, or else `text`.
 * @param {string} text
 * @param {AbortSignal} signal
 */
export async function resolvePayee(text, signal) {
  await loadPayees(signal);
  return (
    payees.find(({ name }) => name.toLowerCase() === text.trim().toLowerCase())?.address ?? text
  );
}
