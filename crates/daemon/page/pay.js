// The Pay tab: the form, and a payment from its request to its result. The request is stored before
// it is sent, so after a reload or a lost connection the page repeats it and cannot pay twice.

import { ApiError, callApi, retryCall, sleep, WAIT_QUERY, watchData, watchNode } from "./api.js";
import { createConfirmation } from "./confirmation.js";
import { createButton, createForm } from "./controls.js";
import {
  createCard,
  createElement,
  createErrorCard,
  createSection,
  createSlot,
  createText,
  setChildren,
} from "./dom.js";
import { formatAmount } from "./format.js";
import { translate } from "./language.js";
import {
  checkPayeeName,
  hasNewPayment,
  holdSpendingLock,
  loadOrder,
  refreshOrder,
} from "./order.js";
import { createPayeeButtons, formatNode, loadPayees, resolvePayee } from "./payees.js";
import {
  createEndedPaymentSlot,
  createPaymentCard,
  createResultNotice,
  isFinal,
  loadPayments,
} from "./payment.js";
import { findStoredReservation, followReservation, openReservation } from "./reservations.js";
import { paymentTracker } from "./results.js";
import { showScreen } from "./screen.js";

const REQUEST_KEY = "payment";
/** The invoice, address or receipt from which the stored request was made. */
const SOURCE_KEY = "payment-source";
/** The invoice, address or receipt whose confirmation is shown. */
const CONFIRMATION_KEY = "confirmation";
/** Set once the stored request's final or unknown result has been shown. */
const SHOWN_KEY = "payment-is-shown";
/** The notice of a request that was not made, if the user had left the tab by then. */
const REFUSAL_KEY = "payment-refusal";

/** The reasons of failure after which the same invoice cannot be paid. */
const INVOICE_FAILURES = ["invalid_invoice", "invoice_taken", "refused"];

/** The code that the Pay tab confirms when it is next shown. */
let nextSource = "";

/** @param {string} source An invoice, an address, or the receipt of a payment to refund. */
export function beginOrder(source) {
  nextSource = source;
  // The browser's Back button must not turn the camera on again.
  if (location.hash === "#scan") {
    location.replace("#pay");
  } else {
    location.hash = "#pay";
  }
}

/** Returns whether this tab has sent a request whose result the Pay tab has yet to show. */
export function hasUnshownPayment() {
  return Boolean(sessionStorage.getItem(REQUEST_KEY) && !sessionStorage.getItem(SHOWN_KEY));
}

/**
 * A final result is shown again only by a reload. One that came while the user was on another tab
 * is a notice above the empty form.
 * @type {Tab}
 */
export async function showPay(root, signal, isReload) {
  const source = nextSource || (isReload && sessionStorage.getItem(CONFIRMATION_KEY));
  nextSource = "";
  sessionStorage.setItem(CONFIRMATION_KEY, source || "");
  const reservation = findStoredReservation(isReload);
  if (source) {
    const notice = reservation && (await followReservation(root, signal, reservation));
    return loadConfirmation(root, signal, source, notice);
  }
  // The stored request may still be on its way.
  await holdSpendingLock(async () => signal.throwIfAborted());
  const stored = sessionStorage.getItem(REQUEST_KEY);
  if (!stored || (!isReload && sessionStorage.getItem(SHOWN_KEY))) {
    return showTargetForm(root, signal);
  }
  /** @type {PayRequest} */
  const repeat = JSON.parse(stored);
  /** @type {Payment | null} */
  const payment = await callApi(`/v1/payments/${repeat.id}`, signal).catch(() => null);
  signal.throwIfAborted();
  if (isReload || !payment || !(isFinal(payment) || payment.status === "unknown")) {
    return followPayment(root, signal, repeat, payment);
  }
  paymentTracker.removeId(payment.id);
  const form = createElement("div", {});
  setChildren(root, createResultNotice(payment), form);
  return showTargetForm(form, signal);
}

/**
 * Shows the confirmation of `source` once it has loaded. A refund may wait for its payer.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {string} source
 * @param {Child} notice The result of the last request.
 */
async function loadConfirmation(root, signal, source, notice) {
  const cancelButton = createButton(translate("common.cancel"), () => showScreen(showTargetForm));
  setChildren(root, createCard("centered", translate("pay.preparing")), cancelButton);
  try {
    showConfirmation(await retryCall(() => loadOrder(source, null, signal), signal), notice);
  } catch (error) {
    signal.throwIfAborted();
    const form = createElement("div", {});
    setChildren(root, notice, createErrorCard(error), form);
    await showTargetForm(form, signal);
  }
}

/** @type {View} */
function showTargetForm(root, signal) {
  sessionStorage.removeItem(REQUEST_KEY);
  sessionStorage.removeItem(CONFIRMATION_KEY);
  const properties = { name: "target", required: true, rows: 2, spellcheck: false };
  const input = createElement("textarea", properties);
  const label = createElement("label", {}, translate("pay.paste"), input);
  const form = createForm(
    translate("pay.continue"),
    async () => confirmOrder(await resolvePayee(input.value, signal), null, signal),
    label,
  );
  input.addEventListener("input", (event) => {
    if (event instanceof InputEvent && event.inputType === "insertFromPaste") {
      // After the form has seen this event, which clears its error.
      setTimeout(() => form.requestSubmit());
    }
  });
  /** @param {string} name */
  const selectName = (name) => {
    input.value = name;
    form.requestSubmit();
  };
  const payeeSlot = createSlot((/** @type {Payee[]} */ payees) => [
    createSection(translate("pay.saved_payees"), createPayeeButtons(payees, selectName)),
  ]);
  const paymentSlot = createSlot((/** @type {Payment[]} */ payments) => {
    const cards = payments.map((payment) => createPaymentCard(payment, signal));
    return [createSection(translate("payment.active"), cards)];
  });
  const refusal = sessionStorage.getItem(REFUSAL_KEY);
  sessionStorage.removeItem(REFUSAL_KEY);
  const notice = refusal && createErrorCard(refusal);
  const endedSlot = createEndedPaymentSlot(signal);
  const scanLink = createElement(
    "a",
    { href: "#scan", className: "button primary" },
    translate("tab.scan"),
  );
  setChildren(
    root,
    notice,
    scanLink,
    form,
    payeeSlot.element,
    paymentSlot.element,
    endedSlot.element,
  );
  const loadData = () => Promise.all([loadPayees(signal), loadPayments(signal)]);
  /** @param {Awaited<ReturnType<typeof loadData>>} data */
  const showData = ([payees, { active, ended }]) => {
    payeeSlot.showData(payees);
    paymentSlot.showData(active);
    endedSlot.showData(ended);
  };
  return watchData(loadData, showData, signal);
}

/**
 * @param {string} text An invoice, an address, or the receipt of a payment to refund.
 * @param {number | null} amountCents The amount to propose for an address.
 * @param {AbortSignal} signal
 */
async function confirmOrder(text, amountCents, signal) {
  showConfirmation(await loadOrder(text, amountCents, signal), null);
}

/**
 * @param {Order} order
 * @param {Child} notice The result of the last request.
 */
function showConfirmation(order, notice) {
  sessionStorage.setItem(CONFIRMATION_KEY, order.source);
  /** @param {PayRequest} request */
  const pay = (request) => showScreen((root, signal) => sendPayment(root, signal, order, request));
  const leave = () => showScreen(showTargetForm);
  /** @type {OrderActions["reserve"]} */
  const reserve = (amountCents, isHub) =>
    showScreen(async (root, signal) => {
      const result = await openReservation(root, signal, order, amountCents, isHub);
      const reload = () => loadOrder(order.source, order.amountCents, signal);
      showConfirmation(await retryCall(reload, signal), result);
    });
  showScreen(async (root, signal) => {
    const noticeSlot = createElement("div", {}, notice);
    root.addEventListener("input", () => noticeSlot.querySelector(".failure")?.remove());
    /** @param {number | null} amountCents */
    const reload = (amountCents) => confirmOrder(order.source, amountCents, signal);
    setChildren(
      root,
      noticeSlot,
      ...createConfirmation(order, { pay, reserve, reload, leave }, signal),
    );
    await watchNode(() => {
      noticeSlot.querySelector(".transient")?.remove();
      // The form asks for the fee again, as after a change of its amount.
      root.querySelector("form")?.dispatchEvent(new Event("input"));
    }, signal);
  });
}

/**
 * Returns what is shown until the node answers. It has no button: the request cannot be recalled.
 * @param {PayRequest} request
 */
function createRequestCard(request) {
  return createCard(
    "centered",
    createText(translate("payment.status.pending"), "verdict pending"),
    createText(formatAmount(request.amount_cents), "amount"),
    createText(translate("pay.undecided"), "muted"),
  );
}

/**
 * Sends `request`, unless a payment was made that the confirmation of `order` did not show.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {Order} order
 * @param {PayRequest} request
 */
async function sendPayment(root, signal, order, request) {
  const repeat = { ...request, is_repeat: true };
  sessionStorage.setItem(REQUEST_KEY, JSON.stringify(repeat));
  sessionStorage.setItem(SOURCE_KEY, order.source);
  sessionStorage.removeItem(SHOWN_KEY);
  sessionStorage.removeItem(CONFIRMATION_KEY);
  setChildren(root, createRequestCard(request));
  let current = order;
  /** @param {ApiError} error */
  const showRefusal = (error) => {
    if (sessionStorage.getItem(REQUEST_KEY) === JSON.stringify(repeat)) {
      sessionStorage.removeItem(REQUEST_KEY);
    }
    if (signal.aborted) {
      const notice = translate("pay.not_made", {
        amount_cents: request.amount_cents,
        payee: order.payeeName ?? formatNode(order.target.payee_key, order.target.payee),
        time: request.sent_at_ms / 1000,
        cause: error.message,
      });
      sessionStorage.setItem(REFUSAL_KEY, notice);
    } else {
      const notice = createErrorCard(error);
      notice.classList.toggle("transient", error.isTransient);
      showConfirmation({ ...current, amountCents: request.amount_cents }, notice);
    }
  };
  /** @type {Payment | null} */
  const payment = await holdSpendingLock(async () => {
    try {
      current = await refreshOrder(order);
      checkPayeeName(order, current);
      if (hasNewPayment(order, current)) {
        throw new ApiError("conflict", translate("pay.other_came_first"));
      }
      // Without the signal, so that a change of the tab does not abort the request.
      return await callApi("/v1/payments", null, request);
    } catch (error) {
      if (error instanceof ApiError && !error.isAmbiguous) {
        showRefusal(error);
      }
      return null;
    }
  });
  signal.throwIfAborted();
  await followPayment(root, signal, repeat, payment);
}

/**
 * Shows the payment until it is final.
 * @param {HTMLElement} root
 * @param {AbortSignal} signal
 * @param {PayRequest} repeat
 * @param {Payment | null} answer The last answer, or `null` if the request must be repeated.
 */
async function followPayment(root, signal, repeat, answer) {
  const slot = createElement("div", { role: "status" }, createRequestCard(repeat));
  setChildren(root, slot);
  const createRestartButton = () =>
    createButton(translate("pay.new_payment"), () => showScreen(showTargetForm));
  const source = sessionStorage.getItem(SOURCE_KEY) ?? repeat.target;
  const retry = () => confirmOrder(source, repeat.amount_cents, signal);
  // Only the vendor can vouch for a refund of which neither end has a record.
  const forceRefund = async () => {
    const order = await loadOrder(source, null, signal);
    const request = { ...repeat, is_repeat: false, is_first: true, sent_at_ms: Date.now() };
    showScreen((nextRoot, nextSignal) => sendPayment(nextRoot, nextSignal, order, request));
  };
  // It claims nothing: the loop below shows whether the payment had committed first.
  const stop = () => callApi(`/v1/payments/${repeat.id}/cancel`, signal, {}).catch(() => {});
  // After an error the node may have lost its store, and only a repeat makes it ask the payee.
  let needsRepeat = answer === null;
  const loadPayment = async () => {
    const isRepeat = needsRepeat;
    needsRepeat = true;
    /** @type {Payment} */
    const payment = await (isRepeat
      ? callApi("/v1/payments", signal, repeat)
      : callApi(`/v1/payments/${repeat.id}?${WAIT_QUERY}`, signal));
    needsRepeat = false;
    return payment;
  };
  try {
    let payment = answer ?? (await retryCall(loadPayment, signal));
    for (let shownStatus = ""; ; payment = await retryCall(loadPayment, signal)) {
      // Another attempt has paid this refund, and its confirmation shows that one.
      if (repeat.may_retry && payment.failure?.reason === "invoice_taken") {
        sessionStorage.removeItem(REQUEST_KEY);
        return await retry();
      }
      if (payment.status !== shownStatus) {
        shownStatus = payment.status;
        if (["committed", "recovering"].includes(shownStatus)) {
          paymentTracker.addId(payment.id);
        } else {
          paymentTracker.removeId(payment.id);
        }
        const canRetry = payment.failure && !INVOICE_FAILURES.includes(payment.failure.reason);
        setChildren(
          slot,
          createPaymentCard(payment, signal),
          canRetry && createForm(translate("pay.retry"), retry),
          payment.status === "unknown" &&
            source !== repeat.target &&
            createForm(translate("pay.force_refund"), forceRefund),
          // A pending payment is decided by its deadline. The other statuses can last for hours.
          payment.status === "pending"
            ? createButton(translate("pay.stop"), stop)
            : createRestartButton(),
        );
      }
      if (isFinal(payment)) {
        return sessionStorage.setItem(SHOWN_KEY, "true");
      }
      sessionStorage.setItem(SHOWN_KEY, payment.status === "unknown" ? "true" : "");
      // The node does not hold the call for an unknown payment, which a receipt can still save.
      if (payment.status === "unknown") {
        await sleep(signal);
      }
    }
  } catch (error) {
    setChildren(slot, createErrorCard(error), createRequestCard(repeat), createRestartButton());
  }
}
