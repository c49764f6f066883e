// Amounts and times, to and from text.

import { language, translate } from "./language.js";

/** @param {number} cents */
export function formatAmount(cents) {
  const digits = String(Math.abs(cents)).padStart(3, "0");
  return `${cents < 0 ? "−" : ""}${digits.slice(0, -2)}.${digits.slice(-2)}`;
}

/**
 * Unicode encodes the digits of each script as consecutive code points from 0 to 9.
 * @param {string} digit
 */
function convertDigit(digit) {
  let value = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint((digit.codePointAt(0) ?? 0) - value - 1))) {
    value += 1;
  }
  return String(value % 10);
}

/**
 * Whole units with one kind of group separator, or with none, and at most two decimals. Indian
 * notation has groups of two before the last.
 */
const AMOUNT_PATTERN =
  /^(?=\D?\d)(?<units>\d*|\d{1,3}(?<group>[., ])(?:(?:\d{3}|\d{2}(?=,))\k<group>)*\d{3})(?:(?<mark>[.,])(?<decimals>\d{0,2}))?$/;
const MAX_UNIT_DIGIT_COUNT = 10;

/**
 * Returns the cents of a text such as `2`, `2.`, `.5`, `2,50`, `1 000` or `1,250.00`, in the digits
 * of any script. It refuses `1.250`, whose mark could start decimals or a group.
 * @param {string} text
 */
export function parseAmount(text) {
  const ascii = text
    .trim()
    .replace(/\p{Nd}/gu, convertDigit)
    .replace(/[٫．。]/g, ".")
    .replace(/[،，]/g, ",")
    .replace(/[\s'’٬]/g, " ");
  const { units, group, mark, decimals = "" } = AMOUNT_PATTERN.exec(ascii)?.groups ?? {};
  const digits = units?.replace(/\D/g, "");
  const isAmbiguous = group && (mark ? mark === group : /^\d+[.,]\d+$/.test(units));
  if (digits === undefined || digits.length > MAX_UNIT_DIGIT_COUNT || isAmbiguous) {
    throw new Error(translate("error.amount", { text }));
  }
  return Number(`${digits}${decimals.padEnd(2, "0")}`);
}

/** Prefers the browser's regional variant of the page's language. */
function listLocales() {
  return [...navigator.languages.filter((tag) => tag.split("-")[0] === language), language];
}

/** @param {number} timeS Seconds since the Unix epoch. */
export function formatTime(timeS) {
  return new Date(timeS * 1000).toLocaleString(listLocales(), {
    dateStyle: "medium",
    timeStyle: "short",
  });
}

/** @param {number} timeS Seconds since the Unix epoch. */
export function formatClockTime(timeS) {
  return new Date(timeS * 1000).toLocaleTimeString(listLocales());
}

/**
 * Uses the largest unit of which `durationS` has about two or more.
 * @param {number} durationS
 */
export function formatDuration(durationS) {
  const units = Object.entries({ year: 365 * 86_400, day: 86_400, hour: 3600, minute: 60 });
  const [unit, unitS] = units.find(([, lengthS]) => durationS >= 1.5 * lengthS) ?? ["second", 1];
  const count = Math.round(durationS / unitS);
  return count.toLocaleString(language, { style: "unit", unit, unitDisplay: "long" });
}
