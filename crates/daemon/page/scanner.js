// The Scan screen. The node decodes the camera's frames, so the page needs no library of its own.

import { callApi, retryCall, sleep } from "./api.js";
import { createButton } from "./controls.js";
import { createCard, createElement, createSlot, setChildren } from "./dom.js";
import { translate } from "./language.js";
import { beginOrder, hasUnshownPayment } from "./pay.js";
import { showScreen } from "./screen.js";

/** The side of the square that is decoded. The largest code then has 4 pixels a module at a third of it. */
const FRAME_SIDE_PIXELS = 800;
const FRAME_INTERVAL_MS = 80;
/** How long nothing must be decoded before the page gives advice, and how long advice stays. */
const ADVICE_DELAY_MS = 3000;
/** A forgotten camera would drain the battery. */
const SCAN_TIMEOUT_MS = 120_000;
const CODE_PATTERN = /^\s*(meshpay:\/*)?mp[air]1/i;

/**
 * Returns the luminance of the central square of the current frame, which is what `video` shows.
 * @param {HTMLVideoElement} video
 * @param {CanvasRenderingContext2D} context
 */
function captureFrame(video, context) {
  const sourceSide = Math.min(video.videoWidth, video.videoHeight);
  const side = Math.min(sourceSide, FRAME_SIDE_PIXELS);
  const [left, top] = [(video.videoWidth - sourceSide) / 2, (video.videoHeight - sourceSide) / 2];
  context.drawImage(video, left, top, sourceSide, sourceSide, 0, 0, side, side);
  const { data } = context.getImageData(0, 0, side, side);
  const pixels = new Uint8Array(side * side);
  for (let index = 0; index < pixels.length; index += 1) {
    pixels[index] = (data[4 * index] + 2 * data[4 * index + 1] + data[4 * index + 2]) >> 2;
  }
  return { side, pixels };
}

/**
 * Shows the rear camera in `video` until `signal` aborts.
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} signal
 */
async function startCamera(video, signal) {
  const constraints = { facingMode: "environment", width: 1280, height: 960 };
  const stream = await navigator.mediaDevices.getUserMedia({ video: constraints });
  const stopCamera = () => {
    for (const track of stream.getTracks()) {
      track.stop();
    }
  };
  // The user may have left while the browser asked for the permission.
  if (signal.aborted) {
    return stopCamera();
  }
  signal.addEventListener("abort", stopCamera);
  Object.assign(video, { srcObject: stream, muted: true, playsInline: true });
  await video.play();
}

/**
 * Returns the first meshpay code that is alone in a frame, or `null` after `SCAN_TIMEOUT_MS`.
 * @param {HTMLVideoElement} video
 * @param {(advice: string) => void} showAdvice
 * @param {AbortSignal} signal
 */
async function waitForCode(video, showAdvice, signal) {
  const canvas = createElement("canvas", {});
  canvas.width = FRAME_SIDE_PIXELS;
  canvas.height = FRAME_SIDE_PIXELS;
  const context = canvas.getContext("2d", { willReadFrequently: true });
  const startTimeMs = performance.now();
  let decodeTimeMs = startTimeMs;
  while (context && performance.now() - startTimeMs < SCAN_TIMEOUT_MS) {
    await sleep(signal, FRAME_INTERVAL_MS);
    if (document.hidden || video.videoWidth === 0) {
      continue;
    }
    /** @type {Scan} */
    const { texts } = await retryCall(() => {
      const { side, pixels } = captureFrame(video, context);
      return callApi(`/v1/scans?width=${side}`, signal, pixels);
    }, signal);
    const codes = [...new Set(texts.filter((text) => CODE_PATTERN.test(text)))];
    if (codes.length === 1) {
      return codes[0];
    }
    if (texts.length > 0) {
      decodeTimeMs = performance.now();
      showAdvice(
        codes.length > 1 ? translate("scanner.several_codes") : translate("scanner.foreign_code"),
      );
    } else if (performance.now() - decodeTimeMs > ADVICE_DELAY_MS) {
      showAdvice(translate("scanner.unreadable"));
    }
  }
  return null;
}

function createPasteLink() {
  return createElement("a", { href: "#pay", className: "button" }, translate("scanner.paste"));
}

/**
 * Replaces the screen, which stops the camera.
 * @param {string} text
 */
function showStoppedScanner(text) {
  showScreen(async (root) => {
    const button = createButton(translate("scanner.restart"), () => showScreen(showScanner), "");
    setChildren(root, createCard("warning", text), button, createPasteLink());
  });
}

/** @type {View} */
export async function showScanner(root, signal) {
  // A new payment must not hide the result of the last one.
  if (hasUnshownPayment()) {
    return location.replace("#pay");
  }
  const video = createElement("video", { className: "viewfinder" });
  const adviceSlot = createSlot((/** @type {string} */ text) => [createCard("advice", text)]);
  adviceSlot.element.role = "status";
  adviceSlot.showData(translate("scanner.aim"));
  const licenses = createElement(
    "a",
    { href: "/licenses.txt", className: "muted" },
    translate("scanner.licenses"),
  );
  setChildren(root, video, adviceSlot.element, createPasteLink(), licenses);
  try {
    await startCamera(video, signal);
  } catch (error) {
    signal.throwIfAborted();
    return showStoppedScanner(
      error instanceof DOMException && error.name === "NotAllowedError"
        ? translate("scanner.denied")
        : translate("scanner.no_camera"),
    );
  }
  const code = await waitForCode(video, adviceSlot.showData, signal);
  signal.throwIfAborted();
  if (code) {
    beginOrder(code);
  } else {
    showStoppedScanner(translate("scanner.timed_out"));
  }
}
