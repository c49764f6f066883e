// The till's sound, which tells the vendor of a payment without a look at the screen.

import { createElement } from "./dom.js";
import { translate } from "./language.js";

const TONE_FREQUENCIES_HZ = [880, 1319];
const TONE_DURATION_S = 0.16;

/** @type {AudioContext | undefined} */
let context;

/** Plays two rising tones. A browser allows that once the user has tapped the page. */
export function playSaleSound() {
  navigator.vibrate?.(200);
  // Tones that are scheduled without that permission would play at the next tap.
  if (navigator.userActivation?.hasBeenActive === false) {
    return;
  }
  const audio = enableSound();
  for (const [index, frequency] of TONE_FREQUENCIES_HZ.entries()) {
    const startTimeS = audio.currentTime + index * TONE_DURATION_S;
    const volume = new GainNode(audio, { gain: 0.5 });
    volume.gain.setTargetAtTime(0, startTimeS + TONE_DURATION_S / 2, TONE_DURATION_S / 4);
    const oscillator = new OscillatorNode(audio, { frequency });
    oscillator.connect(volume).connect(audio.destination);
    oscillator.start(startTimeS);
    oscillator.stop(startTimeS + 2 * TONE_DURATION_S);
  }
}

/**
 * Says below `root` that the till is silent, if the page has loaded and has had no tap since.
 * @param {HTMLElement} root
 */
export function requestTap(root) {
  if (navigator.userActivation?.hasBeenActive === false && !document.getElementById("silence")) {
    const notice = createElement("p", { className: "muted" }, translate("till.silent"));
    notice.id = "silence";
    root.parentElement?.after(notice);
    addEventListener("click", () => notice.remove(), { once: true });
  }
}

/** Starts the audio output. Safari permits that only during a tap. */
export function enableSound() {
  context ??= new AudioContext();
  context.resume();
  return context;
}
