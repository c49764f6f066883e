// Signed requests (docs/reference/api.md). Another process can take the node's port, so the page never sends
// the token, and stores it only as a key that no script can export.

const DATABASE_NAME = "wallet";
const STORE_NAME = "keys";
const TOKEN_KEY = "token";
const SCOPE_KEY = "scope";
/** The statuses of the refusals that precede the authentication, and so have no proof. */
const UNPROVEN_STATUSES = [401, 429];

/** @type {Promise<CryptoKey | undefined>} */
let signingKey = Promise.resolve(undefined);
/** The nonce of the node's process, from its last 401 response. */
let nodeNonce = "";

/** @param {string} text */
function encodeText(text) {
  return new TextEncoder().encode(text);
}

/** @param {ArrayBuffer} buffer */
function encodeHex(buffer) {
  return Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Returns 16 random bytes in hexadecimal. */
export function createRandomId() {
  return encodeHex(crypto.getRandomValues(new Uint8Array(16)).buffer);
}

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
function waitForRequest(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/**
 * @template T
 * @param {(store: IDBObjectStore) => IDBRequest<T>} createRequest
 */
async function accessKeyStore(createRequest) {
  const opening = indexedDB.open(DATABASE_NAME);
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
  const database = await waitForRequest(opening);
  const store = database.transaction(STORE_NAME, "readwrite").objectStore(STORE_NAME);
  return waitForRequest(createRequest(store)).finally(() => database.close());
}

/** @param {string} secret */
export function importKey(secret) {
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  return crypto.subtle.importKey("raw", encodeText(secret), algorithm, false, ["sign"]);
}

/** @param {string} token */
async function importToken(token) {
  const key = await importKey(token);
  await accessKeyStore((store) => store.put(key, TOKEN_KEY));
  return key;
}

export function deleteToken() {
  return accessKeyStore((store) => store.delete(TOKEN_KEY));
}

/** Returns whether the link was a till's. That only hides what the node would refuse. */
export function isTill() {
  return localStorage.getItem(SCOPE_KEY) === "till";
}

/**
 * Loads the key. A token replaces it, and is removed from the URL's fragment, where it would stay in
 * the history.
 */
export function adoptToken() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const token = parameters.get("token");
  if (token) {
    localStorage.setItem(SCOPE_KEY, parameters.get(SCOPE_KEY) ?? "");
    history.replaceState(null, "", "#balance");
  }
  signingKey = token ? importToken(token) : accessKeyStore((store) => store.get(TOKEN_KEY));
}

/**
 * @param {CryptoKey} key
 * @param {string[]} lines
 */
export async function computeMac(key, lines) {
  return encodeHex(await crypto.subtle.sign("HMAC", key, encodeText(lines.join("\n"))));
}

/**
 * @param {CryptoKey} key
 * @param {string} nonce
 * @param {string} path
 * @param {RequestOptions} options
 */
async function sendSignedRequest(key, nonce, path, options) {
  const [address, salt] = [`${location.hostname}:${location.port || 80}`, createRandomId()];
  const { body = "" } = options;
  const isJson = typeof body === "string";
  const digest = encodeHex(await crypto.subtle.digest("SHA-256", isJson ? encodeText(body) : body));
  const lines = ["request", address, nonce, options.method, path, salt, digest];
  const mac = await computeMac(key, lines);
  const headers = {
    authorization: `Meshpay ${salt}.${digest}.${mac}`,
    "content-type": isJson ? "application/json" : "application/octet-stream",
  };
  const expectedProof = await computeMac(key, ["response", mac]);
  const response = await fetch(path, { ...options, headers });
  const isProven = response.headers.get("meshpay-proof") === expectedProof;
  if (!isProven && !UNPROVEN_STATUSES.includes(response.status)) {
    throw new Error(`the server at ${address} is not this wallet's node`);
  }
  return response;
}

/**
 * Like `fetch`, with a signature. Throws if the response is not the node's.
 * @param {string} path
 * @param {RequestOptions} options
 */
export async function fetchFromNode(path, options) {
  const [key, nonce] = [await signingKey.catch(() => undefined), nodeNonce];
  if (!key) {
    return new Response(null, { status: 401 });
  }
  const response = await sendSignedRequest(key, nonce, path, options);
  const nextNonce = response.headers.get("meshpay-nonce") ?? nonce;
  if (nextNonce === nonce) {
    return response;
  }
  nodeNonce = nextNonce;
  return sendSignedRequest(key, nextNonce, path, options);
}
