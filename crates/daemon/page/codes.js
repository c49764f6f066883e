// Invoices, addresses and receipts, as QR codes and as text to copy.

import { callApi, retryCall } from "./api.js";
import { createButton } from "./controls.js";
import { createElement, createErrorCard, setChildren } from "./dom.js";
import { translate } from "./language.js";

/**
 * @param {string} text
 * @param {AbortSignal} signal
 */
export async function createQrCode(text, signal) {
  /** @type {string} */
  const svg = await retryCall(() => callApi("/v1/qr", signal, { text }), signal);
  const src = `data:image/svg+xml,${encodeURIComponent(svg)}`;
  return createElement("img", { className: "qr-code", alt: translate("codes.qr_code"), src });
}

/**
 * Returns `text` on one line, with a button that copies it.
 * @param {string} text
 */
export function createCopyableText(text) {
  const code = createElement("p", { className: "code" }, text);
  const copyText = async () => {
    getSelection()?.selectAllChildren(code);
    const result = navigator.clipboard.writeText(text);
    button.textContent = await result
      .then(() => translate("codes.copied"))
      .catch(() => translate("codes.selected"));
  };
  const button = createButton(translate("codes.copy"), copyText);
  return createElement("div", { className: "copyable" }, code, button);
}

/**
 * Returns a collapsed section with `text`, whose QR code is loaded when it is opened.
 * @param {string} label
 * @param {string} text
 * @param {AbortSignal} signal
 */
export function createCodeDisclosure(label, text, signal) {
  const slot = createElement("div", {});
  const summary = createElement("summary", {}, label);
  const details = createElement("details", {}, summary, slot, createCopyableText(text));
  details.addEventListener("toggle", async () => {
    setChildren(slot, details.open && (await createQrCode(text, signal).catch(createErrorCard)));
  });
  return details;
}
