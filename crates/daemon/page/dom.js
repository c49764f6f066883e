// Elements that the views share. Text never passes through an HTML parser.

import { translate } from "./language.js";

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
 * Returns an element that `showData` draws again only when its data has changed, so that an open form
 * in it stays open.
 * @template T
 * @param {(data: T) => Child[]} createChildren
 */
export function createSlot(createChildren) {
  const element = createElement("div", {});
  let shown = "";
  /** @param {T} data */
  const showData = (data) => {
    if (JSON.stringify(data) !== shown) {
      shown = JSON.stringify(data);
      setChildren(element, ...createChildren(data));
    }
  };
  return { element, showData };
}

/**
 * Returns a function that maps items to elements, and reuses those of its previous call for
 * unchanged items.
 * @template T
 * @param {(item: T) => HTMLElement} createItemElement
 */
export function createElementCache(createItemElement) {
  /** @type {Map<string, HTMLElement>} */
  let elements = new Map();
  return (/** @type {T[]} */ items) => {
    elements = new Map(
      items.map((item) => {
        const key = JSON.stringify(item);
        return [key, elements.get(key) ?? createItemElement(item)];
      }),
    );
    return [...elements.values()];
  };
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
 * Returns `cards` under `title`, or `false` if there are none.
 * @param {string} title
 * @param {Child[]} cards
 */
export function createSection(title, cards) {
  return cards.length > 0 && createElement("div", {}, createElement("h2", {}, title), ...cards);
}

/**
 * Returns a collapsed section with `text`, which is technical and in English.
 * @param {string | undefined} text
 */
export function createDiagnosis(text) {
  const summary = createElement("summary", {}, translate("common.details"));
  const content = createElement("p", { lang: "en" }, text ?? null);
  return text ? createElement("details", { className: "diagnosis" }, summary, content) : null;
}

/** @param {unknown} error Its `cause`, if that is a string, has the technical details. */
export function createErrorCard(error) {
  const { message, cause } = error instanceof Error ? error : new Error(String(error));
  const card = createCard("failure", message, typeof cause === "string" && createDiagnosis(cause));
  card.role = "alert";
  return card;
}
