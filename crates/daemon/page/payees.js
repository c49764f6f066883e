// The address book, and the names that it gives to nodes.

import { callApi } from "./api.js";
import { createButton, createElement, createForm } from "./dom.js";

/** @type {Payee[]} */
export let payees = [];

/** @param {AbortSignal} signal */
export async function loadPayees(signal) {
  payees = await callApi("/v1/payees", signal);
}

/** @param {string} shortAddress */
export function formatNode(shortAddress) {
  return payees.find((payee) => payee.short_address === shortAddress)?.name ?? shortAddress;
}

/**
 * Returns `label` after a dot whose colours follow from the address, so that a payer can compare
 * it with the one on the payee's screen.
 * @param {string} shortAddress
 */
export function createBadge(shortAddress, label = formatNode(shortAddress)) {
  const badge = createElement("span", { className: "badge" }, createElement("bdi", {}, label));
  for (const [index, digits] of [shortAddress.slice(0, 6), shortAddress.slice(6)].entries()) {
    badge.style.setProperty(`--hue-${index}`, String(Number.parseInt(digits, 16) % 360));
  }
  return badge;
}

/**
 * Returns a collapsed form that saves `address` under a name, or removes it if it is saved.
 * @param {string} address
 * @param {Payee | undefined} payee The saved entry of `address`.
 * @param {AbortSignal} signal
 * @param {() => void} handleChange
 */
export function createPayeeEditor(address, payee, signal, handleChange) {
  const name = createElement("input", { name: "name", required: true, maxLength: 40 });
  const submit = async () => {
    await (payee
      ? callApi(`/v1/payees/${payee.key}`, signal, undefined, "DELETE")
      : callApi("/v1/payees", signal, { name: name.value, address }));
    await loadPayees(signal);
    handleChange();
  };
  const form = payee
    ? createForm("Remove", submit)
    : createForm("Save", submit, createElement("label", {}, "Name", name));
  const summary = createElement("summary", {}, payee ? "Remove this payee" : "Save this payee");
  return createElement("details", {}, summary, form);
}

/** @param {(address: string) => void} selectAddress */
export function createPayeeButtons(selectAddress) {
  return payees.map(({ short_address, name, address }) =>
    createButton(createBadge(short_address, name), () => selectAddress(address), "payee"),
  );
}
