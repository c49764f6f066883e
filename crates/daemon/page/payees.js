// The address book, and the names that it gives to nodes.

import { ApiError, callApi } from "./api.js";
import { createButton, createForm } from "./controls.js";
import { createElement } from "./dom.js";
import { translate } from "./language.js";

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
  return findPayee(key)?.name ?? formatNumber(shortAddress);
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
 */
export function createBadge(key, shortAddress) {
  const label = formatNode(key, shortAddress);
  const badge = createElement("span", { className: "badge" }, createElement("bdi", {}, label));
  for (const [index, digits] of [shortAddress.slice(0, 6), shortAddress.slice(6)].entries()) {
    badge.style.setProperty(`--hue-${index}`, String(Number.parseInt(digits, 16) % 360));
  }
  return badge;
}

/**
 * Returns a collapsed form that saves `address` under a name, or removes it if it is saved.
 * @param {string} address
 * @param {string} key The key in `address`.
 * @param {AbortSignal} signal
 * @param {() => void} handleChange
 */
export function createPayeeEditor(address, key, signal, handleChange) {
  const payee = findPayee(key);
  const name = createElement("input", { name: "name", required: true, maxLength: 40 });
  const submit = async () => {
    await (payee
      ? callApi(`/v1/payees/${payee.key}`, signal, undefined, "DELETE")
      : callApi("/v1/payees", signal, { name: name.value, address }));
    await loadPayees(signal);
    handleChange();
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
