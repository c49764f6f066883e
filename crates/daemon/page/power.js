// The switch of the power mode.

import { callApi } from "./api.js";
import { createForm } from "./controls.js";
import { createCard, createRow, createText } from "./dom.js";

/** The name and the explanation of each mode, and the label of its button. */
const MODE_TEXTS = {
  auto: [
    "Automatic",
    "This phone passes on other people's payments until its battery is low.",
    "Relay until the battery is low",
  ],
  relay: ["Always", "This phone passes on other people's payments at any charge.", "Always relay"],
  leaf: [
    "Never",
    "This phone sleeps between your payments, so money that others send you arrives later.",
    "Save battery",
  ],
};

/** @param {PowerMode} mode */
export function createPowerSwitch(mode) {
  const [name, explanation] = MODE_TEXTS[mode];
  const others = Object.entries(MODE_TEXTS).filter(([other]) => other !== mode);
  const forms = others.map(([other, [, , label]]) =>
    createForm(label, async () => {
      await callApi("/v1/power/mode", null, { mode: other });
    }),
  );
  return createCard(
    "setting",
    createRow("Relaying", name),
    createText(explanation, "muted"),
    ...forms,
  );
}
