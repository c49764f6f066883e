// Calls to the node's HTTP API.

const TOKEN_KEY = "token";
const RETRY_INTERVAL_MS = 1000;

/** An error response, or with the code `disconnected` the lack of a response. */
export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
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

/** Moves a token from the URL's fragment, where it would stay in the history, to this tab. */
export function adoptToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", "#balance");
  }
}

/**
 * Sends a request. Returns the decoded JSON, or else the text.
 * @template T
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export async function callApi(path, signal, body, method = body ? "POST" : "GET") {
  const headers = {
    authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
    "content-type": "application/json",
  };
  let response;
  let content;
  try {
    response = await fetch(path, { method, body: JSON.stringify(body), headers, signal });
    const isJson = response.headers.get("content-type") === "application/json";
    content = await (isJson ? response.json() : response.text());
  } catch {
    signal.throwIfAborted();
    throw new ApiError("disconnected", "The node does not answer. Check that it is running.");
  }
  if (response.status === 401) {
    throw new ApiError("unauthorized", "Open the link that `meshpay wallet` prints.");
  }
  if (!response.ok) {
    throw new ApiError(content.code, content.message);
  }
  return content;
}

/**
 * @param {number} durationMs
 * @param {AbortSignal} signal
 */
export async function sleep(durationMs, signal) {
  await new Promise((resolve) => setTimeout(resolve, durationMs));
  signal.throwIfAborted();
}

/**
 * Repeats `call` while its error is transient, and reports each such error.
 * @template T
 * @param {() => Promise<T>} call
 * @param {(error: ApiError) => void} reportError
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export async function retryCall(call, reportError, signal) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof ApiError && error.isTransient)) {
        throw error;
      }
      reportError(error);
    }
    await sleep(RETRY_INTERVAL_MS, signal);
  }
}
