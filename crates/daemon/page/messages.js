// Shows the node's messages in the user's language, with technical details folded away.

import { createCard, createDiagnosis, createText } from "./dom.js";
import { translateMessage } from "./language.js";
import { formatShortAddress } from "./payees.js";

/**
 * Returns the text of `message`, with names in place of addresses.
 * @param {Message} message
 */
export function formatMessage(message) {
  const entries = Object.entries(message.parameters).map(([name, value]) => [
    name,
    name.endsWith("_address") ? formatShortAddress(value) : value,
  ]);
  return translateMessage({ ...message, parameters: Object.fromEntries(entries) }).text;
}

/** @param {(Message | string)[]} warnings */
export function createWarningCards(warnings) {
  return warnings.map((warning) =>
    typeof warning === "string"
      ? createCard("warning", warning)
      : createCard(
          "warning",
          formatMessage(warning),
          !translateMessage(warning).isComplete && createDiagnosis(warning.text),
        ),
  );
}

/**
 * Returns the cause of `failure` and its next step.
 * @param {Failure} failure
 * @param {Child} headline
 */
export function createFailureCard({ cause, next_step, message }, headline = null) {
  // The node's advice on ids is for a client that chooses them. The page draws a new one.
  const step =
    next_step.code === "pay_with_new_id" ? { ...next_step, code: "pay_again" } : next_step;
  return createCard(
    "failure",
    headline,
    createText(formatMessage(cause)),
    createText(formatMessage(step), "next-step"),
    message !== cause.text && createDiagnosis(message),
  );
}
