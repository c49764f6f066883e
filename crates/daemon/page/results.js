// Keeps the result of a payment, a sale or a reservation that was undecided when the user left its screen.

import { ApiError } from "./api.js";
import { createButton } from "./controls.js";
import { createSection, createSlot } from "./dom.js";
import { translate } from "./language.js";

/** The most results that are kept. The history has the others. */
const MAX_TRACKED_COUNT = 12;

/**
 * Returns a set of ids that outlives a reload of this tab.
 * @param {string} storageKey
 */
function createTracker(storageKey) {
  /** @returns {string[]} */
  const listIds = () => JSON.parse(sessionStorage.getItem(storageKey) ?? "[]");
  /** @param {string[]} ids */
  const storeIds = (ids) =>
    sessionStorage.setItem(storageKey, JSON.stringify([...new Set(ids)].slice(-MAX_TRACKED_COUNT)));
  /** @param {string} id */
  const addId = (id) => storeIds([...listIds(), id]);
  /** @param {string} id */
  const removeId = (id) => storeIds(listIds().filter((other) => other !== id));
  /**
   * Returns the tracked items that are not among `listedIds`. It forgets those that the node has lost.
   * @template T
   * @param {string[]} listedIds
   * @param {(id: string) => Promise<T>} loadItem
   */
  const loadUnlisted = async (listedIds, loadItem) => {
    /** @type {T[]} */
    const items = [];
    for (const id of listIds().filter((it) => !listedIds.includes(it))) {
      try {
        items.push(await loadItem(id));
      } catch (error) {
        if (!(error instanceof ApiError && ["not_found", "unrecorded"].includes(error.code))) {
          throw error;
        }
        removeId(id);
      }
    }
    return items;
  };
  /**
   * Returns a slot that shows results under `title` until the user dismisses them.
   * @template {{id: string}} T
   * @param {string} title
   * @param {(item: T) => Child} createResult
   */
  const createResultSlot = (title, createResult) => {
    const slot = createSlot((/** @type {T[]} */ items) => {
      const dismiss = () => {
        for (const { id } of items) {
          removeId(id);
        }
        slot.showData([]);
      };
      return items.length === 0
        ? []
        : [
            createSection(title, [
              ...items.map(createResult),
              createButton(translate("results.dismiss"), dismiss),
            ]),
          ];
    });
    return slot;
  };
  return { listIds, addId, removeId, loadUnlisted, createResultSlot };
}

export const paymentTracker = createTracker("undecided-payments");
export const reservationTracker = createTracker("opening-reservations");
export const invoiceTracker = createTracker("undecided-invoices");
