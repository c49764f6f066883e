// Calls to the node's HTTP API, and the notice that the node does not answer.

import { translate, translateMessage } from "./language.js";
import { fetchFromNode, isTill } from "./signature.js";

const POLL_INTERVAL_MS = 1000;
/** How long a call may be unanswered, beyond the wait that it asks for, before the page says so. */
const RESPONSE_TIMEOUT_MS = 3000;
const NO_ANSWER_TEXT = translate("error.no_answer");

/** The query of a call that waits for a final status. */
export const WAIT_QUERY = `wait=final&timeout_ms=${POLL_INTERVAL_MS}`;

export const QUOTE_PATH = "/v1/quotes";
/** These calls may wait for the network, so their delay says nothing of the node. */
const MESH_PATHS = new Set([QUOTE_PATH, "/v1/refunds"]);

/** An error response, or with the code `disconnected` the lack of a response. */
export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message In the user's language.
   * @param {unknown} [details]
   */
  constructor(code, message, details) {
    super(message, { cause: details });
    this.code = code;
  }

  /** Whether the request may have taken effect. */
  get isAmbiguous() {
    return this.code === "disconnected" || this.code === "interrupted";
  }

  /** Whether a later attempt may succeed. */
  get isTransient() {
    return this.isAmbiguous || this.code === "unavailable" || this.code === "limit_reached";
  }
}

/**
 * Says why the view is out of date, or with an empty `cause` that it no longer is.
 * @param {string} cause
 */
export function setOutage(cause) {
  const notice = document.getElementById("outage");
  const text = cause && translate("error.outage", { cause });
  if (notice && notice.textContent !== text) {
    notice.textContent = text;
  }
}

/**
 * Sends a request. Returns the decoded JSON, or else the text. A request to a paused node stays
 * open, because the node still handles it when it resumes.
 * @template T
 * @param {string} path
 * @param {AbortSignal | null} signal
 * @param {Uint8Array<ArrayBuffer> | Record<string, unknown> | PayRequest} [body] Bytes, or JSON.
 * @returns {Promise<T>}
 */
export async function callApi(path, signal, body, method = body ? "POST" : "GET") {
  const timeoutMs = RESPONSE_TIMEOUT_MS + (path.endsWith(WAIT_QUERY) ? POLL_INTERVAL_MS : 0);
  const timer = setTimeout(() => !MESH_PATHS.has(path) && setOutage(NO_ANSWER_TEXT), timeoutMs);
  let response;
  let content;
  try {
    response = await fetchFromNode(path, {
      method,
      body: body instanceof Uint8Array ? body : JSON.stringify(body),
      signal,
    });
    const isJson = response.headers.get("content-type") === "application/json";
    content = await (isJson ? response.json() : response.text());
  } catch {
    signal?.throwIfAborted();
    throw new ApiError("disconnected", NO_ANSWER_TEXT);
  } finally {
    clearTimeout(timer);
  }
  // Without a token, the refusal is made up by the page and has no body.
  const summary = content?.summary ?? { code: "error_unauthorized", parameters: {}, text: "" };
  const code = response.status === 401 ? "unauthorized" : content?.code;
  // The owner's link can spend, so a till is not sent to it.
  const isRevokedTill = code === "unauthorized" && isTill();
  const error = response.ok
    ? null
    : new ApiError(
        code,
        isRevokedTill ? translate("till.invalid_link") : translateMessage(summary).text,
        content.message,
      );
  if (!error?.isTransient) {
    setOutage("");
  }
  if (error) {
    throw error;
  }
  return content;
}

/** @param {AbortSignal} signal */
export async function sleep(signal, durationMs = POLL_INTERVAL_MS) {
  await new Promise((resolve) => setTimeout(resolve, durationMs));
  signal.throwIfAborted();
}

/**
 * Repeats `call` while its error is transient, and shows each such error as an outage.
 * @template T
 * @param {() => Promise<T>} call
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export async function retryCall(call, signal) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof ApiError && error.isTransient)) {
        throw error;
      }
      setOutage(error.message);
    }
    await sleep(signal);
  }
}

/**
 * Shows an outage while the node does not answer, and calls `handleReturn` when it answers again.
 * It is for a screen that polls nothing else.
 * @param {() => void} handleReturn
 * @param {AbortSignal} signal
 */
export async function watchNode(handleReturn, signal) {
  for (; ; await sleep(signal)) {
    let callCount = 0;
    await retryCall(() => {
      callCount += 1;
      return callApi("/v1/info", signal);
    }, signal);
    if (callCount > 1) {
      handleReturn();
    }
  }
}

/**
 * Calls `load` until `signal` aborts, and `show` whenever its result changes, so that a selection
 * survives the other polls.
 * @template T
 * @param {() => Promise<T>} load
 * @param {(data: T) => void} show
 * @param {AbortSignal} signal
 */
export async function watchData(load, show, signal) {
  for (let shown = ""; ; await sleep(signal)) {
    const data = await retryCall(load, signal);
    if (JSON.stringify(data) !== shown) {
      shown = JSON.stringify(data);
      show(data);
    }
  }
}
