// Elements and formats that the views share. Text never passes through an HTML parser.

import { callApi } from "./api.js";

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Properties} properties
 * @param {...Child} children
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  setChildren(element, ...children);
  return element;
}

/**
 * @param {HTMLElement} parent
 * @param {...Child} children
 */
export function setChildren(parent, ...children) {
  parent.replaceChildren(...children.flatMap((child) => child || []));
}

/**
 * @param {string} className
 * @param {...Child} children
 */
export function createCard(className, ...children) {
  return createElement("section", { className: `card ${className}` }, ...children);
}

/**
 * Returns a paragraph with its own text direction, or `null` for empty text.
 * @param {string | null} text
 */
export function createText(text, className = "") {
  return text ? createElement("p", { className, dir: "auto" }, text) : null;
}

/**
 * @param {Child} label
 * @param {Child} value
 */
export function createRow(label, value) {
  const cells = [createElement("span", {}, label), createElement("strong", {}, value)];
  return createElement("div", { className: "row" }, ...cells);
}

/**
 * @param {Child} label
 * @param {() => void} onclick
 */
export function createButton(label, onclick, className = "") {
  return createElement("button", { type: "button", className, onclick }, label);
}

/**
 * Returns `cards` under `title`, or `false` if there are none.
 * @param {string} title
 * @param {Child[]} cards
 */
export function createSection(title, cards) {
  return cards.length > 0 && createElement("div", {}, createElement("h2", {}, title), ...cards);
}

/** @param {unknown} error */
export function createErrorCard(error) {
  const card = createCard("failure", error instanceof Error ? error.message : String(error));
  card.role = "alert";
  return card;
}

/**
 * Returns a form that is disabled while `submit` runs, and shows what `submit` throws.
 * @param {string} buttonLabel
 * @param {() => Promise<void>} submit
 * @param {...Child} fields
 */
export function createForm(buttonLabel, submit, ...fields) {
  const button = createElement("button", { type: "submit" }, buttonLabel);
  const errorSlot = createElement("div", {});
  const form = createElement("form", {}, ...fields, errorSlot, button);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    button.disabled = true;
    setChildren(errorSlot);
    try {
      await submit();
    } catch (error) {
      setChildren(errorSlot, createErrorCard(error));
    }
    button.disabled = false;
  });
  return form;
}

/**
 * @param {string} name
 * @param {boolean} required
 */
export function createAmountInput(name, required) {
  const style = required ? { className: "amount", placeholder: "0.00" } : {};
  return createElement("input", {
    ...style,
    name,
    required,
    inputMode: "decimal",
    autocomplete: "off",
  });
}

/**
 * @param {string} text
 * @param {AbortSignal} signal
 */
export async function createQrCode(text, signal) {
  /** @type {string} */
  const svg = await callApi("/v1/qr", signal, { text });
  const src = `data:image/svg+xml,${encodeURIComponent(svg)}`;
  return createElement("img", { className: "qr-code", alt: "QR code", src });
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
    button.textContent = await result.then(() => "Copied").catch(() => "Selected");
  };
  const button = createButton("Copy", copyText, "secondary");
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

/** @param {number} cents */
export function formatAmount(cents) {
  const digits = String(Math.abs(cents)).padStart(3, "0");
  return `${cents < 0 ? "−" : ""}${digits.slice(0, -2)}.${digits.slice(-2)}`;
}

/**
 * Returns the cents of a text such as `2`, `2.5` or `2,50`.
 * @param {string} text
 */
export function parseAmount(text) {
  const match = /^(\d{1,10})(?:[.,](\d{1,2}))?$/.exec(text.trim());
  if (!match) {
    throw new Error(`"${text}" is not an amount. Enter a number such as 2.50.`);
  }
  return Number(`${match[1]}${(match[2] ?? "").padEnd(2, "0")}`);
}

/** @param {number} timeS Seconds since the Unix epoch. */
export function formatTime(timeS) {
  return new Date(timeS * 1000).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
}
