// The owner's page follows a restarted node to its new address (`src/page_key.rs`). Another user can serve
// scripts at the old one, so nothing that is stored there may be valid at the new one.

import { sleep } from "./api.js";
import {
  adoptToken,
  computeMac,
  createRandomId,
  deleteToken,
  fetchFromNode,
  importKey,
  isTill,
} from "./signature.js";

const KEY_PATH = "/page/key";
const STATE_PARAMETER = "state";
const ADDRESS_PATTERN = /^127(\.\d+){3}:\d+$/;
/** A move loses the key until the new page has loaded, so it waits for a process that keeps running. */
const MIN_ANSWER_COUNT = 3;

/** @typedef {{ key: CryptoKey, apiAddress: string }} PageKey */
/** @typedef {{ address: string, nonce: string }} PageLocation */

/** Returns the answer to a request for the page's key, or null if the node gives none. */
function requestKey() {
  return fetchFromNode(KEY_PATH, { method: "GET", body: undefined, signal: null }).catch(
    () => null,
  );
}

/**
 * Stores the state that the page at the previous address has put in the link. The
 * state can repeat a payment, so the node must first accept the link's token.
 */
export async function importState() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const state = parameters.get(STATE_PARAMETER);
  if (!state || !parameters.get("token")) {
    return;
  }
  adoptToken();
  if ((await requestKey())?.ok) {
    const { local, session, fragment } = JSON.parse(state);
    Object.assign(localStorage, local, { ...localStorage });
    Object.assign(sessionStorage, session);
    history.replaceState(null, "", fragment);
  }
}

/**
 * Returns where another process of the node serves the page, if one has proved that.
 * @param {PageKey} pageKey
 * @returns {Promise<PageLocation | undefined>}
 */
async function locateNode({ key, apiAddress }) {
  const challenge = createRandomId();
  const response = await fetch(`http://${apiAddress}/page/location?challenge=${challenge}`);
  const { address, nonce, proof } = await response.json();
  const isProven =
    ADDRESS_PATTERN.test(address) &&
    proof === (await computeMac(key, ["location", address, nonce, challenge]));
  return isProven && address !== location.host ? { address, nonce } : undefined;
}

/**
 * @param {PageKey} pageKey
 * @param {PageLocation} pageLocation
 */
async function moveToNode({ key }, { address, nonce }) {
  const token = await computeMac(key, ["token", address, nonce]);
  const state = { local: localStorage, session: sessionStorage, fragment: location.hash };
  const parameters = new URLSearchParams({ token, [STATE_PARAMETER]: JSON.stringify(state) });
  location.replace(`http://${address}/#${parameters}`);
}

/**
 * Fetches the page's key, and from then on follows the node whenever it stops answering here. Call
 * it after the last script has loaded: the key's arrival shows that the node has served them all.
 */
export async function followNode() {
  /** @type {PageKey | undefined} */
  let pageKey;
  /** @type {(string | undefined)[]} */
  let addresses = [];
  // A cached page could return after other code has written to this tab's storage.
  addEventListener("pagehide", () => {
    pageKey = undefined;
  });
  for (const { signal } = new AbortController(); ; await sleep(signal)) {
    const response = isTill() ? null : await requestKey();
    const body = await response?.json().catch(() => null);
    if (response?.status === 403 && !isTill()) {
      // This is the API's address, where the owner's token must not stay.
      await deleteToken();
      return location.reload();
    }
    if (response?.ok && body) {
      pageKey ??= { key: await importKey(body.key), apiAddress: body.api_address };
    } else if (pageKey) {
      const next = await locateNode(pageKey).catch(() => undefined);
      addresses = [...addresses.filter((address) => address === next?.address), next?.address];
      if (next && addresses.length >= MIN_ANSWER_COUNT) {
        await moveToNode(pageKey, next);
      }
    }
  }
}
