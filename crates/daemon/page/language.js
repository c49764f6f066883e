// The user's language, and its catalog of texts. The keys under `node.` are the node's messages.

import { formatAmount, formatDuration, formatTime } from "./format.js";

const LANGUAGE_KEY = "language";
/** Each language that has a catalog, by its own name. */
const LANGUAGE_NAMES = { en: "English", es: "Español" };

/** Returns the language that the user has chosen, or else the browser's first one that has a catalog. */
export function selectLanguage() {
  const preferred = navigator.languages.map((tag) => tag.split("-")[0]);
  const codes = [localStorage.getItem(LANGUAGE_KEY), ...preferred];
  return codes.find((code) => code && Object.hasOwn(LANGUAGE_NAMES, code)) ?? "en";
}

export const language = selectLanguage();

/** @type {Record<string, string | undefined>} */
const catalog = await (await fetch(`/locales/${language}.json`)).json();

/**
 * Formats a placeholder's value by the suffix of its name.
 * @param {string} name
 * @param {string | number} value
 */
function formatParameter(name, value) {
  /** @type {Record<string, (value: number) => string>} */
  const formatters = { cents: formatAmount, s: formatDuration, time: formatTime };
  const suffix = name.split("_").at(-1) ?? "";
  return suffix === "kind"
    ? translate(`role.${value}`)
    : (formatters[suffix]?.(Number(value)) ?? String(value));
}

/**
 * Returns the text of `key`. If `parameters.count` is 1, the text of `KEY_one` takes precedence.
 * @param {string} key
 * @param {Record<string, string | number>} parameters
 * @returns {string}
 */
export function translate(key, parameters = {}) {
  const template = (parameters.count === 1 && catalog[`${key}_one`]) || (catalog[key] ?? key);
  return template.replace(/\{(\w+)\}(\.?)/g, (_, name, period) => {
    const value = formatParameter(name, parameters[name]);
    // A time may end with "a.m.".
    return value.endsWith(".") ? value : value + period;
  });
}

/**
 * Returns the text of a node's message, and whether it shows every parameter.
 * @param {Message} message
 */
export function translateMessage({ code, parameters, text }) {
  const template = catalog[`node.${code}`];
  return {
    text: template ? translate(`node.${code}`, parameters) : text,
    isComplete: Object.keys(parameters).every((name) => template?.includes(`{${name}}`) ?? true),
  };
}

/** Translates the texts of `index.html`, and fills its menu of languages. */
export function translateDocument() {
  document.documentElement.lang = language;
  for (const element of document.querySelectorAll("[data-text]")) {
    element.textContent = translate(element.getAttribute("data-text") ?? "");
  }
  const menu = /** @type {HTMLSelectElement} */ (document.getElementById("language"));
  menu.ariaLabel = translate("page.language");
  for (const [code, name] of Object.entries(LANGUAGE_NAMES)) {
    menu.add(new Option(name, code, false, code === language));
  }
  menu.addEventListener("change", () => {
    localStorage.setItem(LANGUAGE_KEY, menu.value);
    location.reload();
  });
}
