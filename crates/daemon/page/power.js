// The switch of the power mode.

import { callApi } from "./api.js";
import { createForm } from "./controls.js";
import { createCard, createRow, createText } from "./dom.js";
import { translate } from "./language.js";

/** The name and the explanation of each mode, and the label of its button. */
const MODE_TEXTS = {
  auto: [translate("power.auto"), translate("power.auto_explanation"), translate("power.set_auto")],
  relay: [
    translate("power.relay"),
    translate("power.relay_explanation"),
    translate("power.set_relay"),
  ],
  leaf: [translate("power.leaf"), translate("power.leaf_explanation"), translate("power.set_leaf")],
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
    createRow(translate("power.title"), name),
    createText(explanation, "muted"),
    ...forms,
  );
}
