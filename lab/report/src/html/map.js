// @ts-check
// Draws the town and replays one payment. `map.rs` defines the data.

/** @typedef {[number, number]} Point */
/** @typedef {[stage: string, attempt: number, sender: number, receiver: number, startMs: number, endMs: number | null]} Wait */
/** @typedef {[index: number, timeS: number, payer: number, payee: number, cents: number, isCounter: boolean, reason: string | null, cause: string | null, stall: Point | null, points: Record<number, Point>, waits: Wait[], absent: [node: number, absence: "off" | "asleep"] | null]} PaymentRow */
/** @typedef {{durationS: number, kiosks: number[], names: string[], snapshots: (Point | null)[][], sampleStep: number, payments: PaymentRow[]}} Town */

/** The screen time between two consecutive events of a replay, however far apart they were. */
const STEP_MS = 500;
const MARGIN_PX = 24;
/** A place has the marks within this distance of its center, so that two counts do not overlap. */
const PLACE_RADIUS_PX = 28;
/** The largest places, which get a count on the map and a row in the table. */
const MAX_PLACE_COUNT = 12;
const MAX_LISTED_ITEM_COUNT = 5;
const ON_TIME = "on_time";

/** The colour of each stage in which a message travels. @type {Record<string, string>} */
const STAGE_COLOURS = {
  lock: "line-0",
  release: "line-2",
  settle: "good",
  accept: "text",
  secret: "text",
  countersign: "good",
  receipt: "text",
};

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is not a ${type.name}`);
  return element;
}

/** @type {Town} */
const town = JSON.parse(getElement("town-data", HTMLScriptElement).text);
const payments = town.payments.map(
  ([index, timeS, payer, payee, cents, isCounter, reason, cause, stall, points, waits, absent]) => {
    const outcome = cause ?? ON_TIME;
    return {
      index,
      timeS,
      payer,
      payee,
      cents,
      isCounter,
      reason,
      outcome,
      stall,
      points,
      waits,
      absent,
    };
  },
);
const kiosks = new Set(town.kiosks);
const canvas = getElement("map", HTMLCanvasElement);
const background = document.createElement("canvas");
const indexInput = getElement("payment-index", HTMLInputElement);
const causeFilter = getElement("cause-filter", HTMLSelectElement);
const progressInput = getElement("progress", HTMLInputElement);
const zoomInput = getElement("zoom", HTMLInputElement);
const waitTable = getElement("waits", HTMLTableElement);
const rootStyle = getComputedStyle(document.documentElement);

let payment = payments[0];
/** The distinct times at which a wait of `payment` starts or ends, in order. */
let eventTimesMs = [0];
let view = { scale: 1, x: 0, y: 0 };
let animationId = 0;
/** The groups of marks in view, largest first. @type {{center: Point, marked: typeof payments}[]} */
let places = [];

/** @param {string} name */
const getColour = (name) => rootStyle.getPropertyValue(`--${name}`);
/** @param {string} name */
const formatName = (name) => name.replaceAll("_", " ");
/** @param {number} milliseconds */
const formatDuration = (milliseconds) =>
  `${(milliseconds / 1000).toFixed(milliseconds < 1e4 ? 3 : 1)} s`;
/** @param {number} node */
const describeNode = (node) =>
  town.names[node] || `${kiosks.has(node) ? "kiosk" : "phone"} ${node}`;
/** The node's id if its name contains that, and otherwise its name, such as a trace's own id. @param {number} node */
const labelNode = (node) => {
  const name = town.names[node] ?? "";
  return name === "" || name.match(/\d+$/)?.[0] === String(node) ? String(node) : name.slice(0, 20);
};
/** @param {Point} point @returns {Point} */
const projectPoint = ([x, y]) => [view.x + x * view.scale, view.y - y * view.scale];
const listFiltered = () =>
  payments.filter(({ outcome }) => ["", outcome].includes(causeFilter.value));
/** The payments whose stall is marked on the map. */
const listMarked = () =>
  (causeFilter.value === ON_TIME ? payments : listFiltered()).filter(({ stall }) => stall);

/** Sizes `target` to the map on screen, and returns its cleared context. @param {HTMLCanvasElement} target */
function resetContext(target) {
  target.width = Math.max(1, canvas.clientWidth * devicePixelRatio);
  target.height = Math.max(1, canvas.clientHeight * devicePixelRatio);
  const context = target.getContext("2d");
  if (!context) throw new Error("the browser has no 2d canvas context");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "12px system-ui, sans-serif";
  return context;
}

/** Sets `view` so that all of `points` are visible. @param {Point[]} points */
function fitView(points) {
  const [[left, right], [bottom, top]] = [0, 1].map((axis) => [
    points.reduce((min, point) => Math.min(min, point[axis]), Infinity),
    points.reduce((max, point) => Math.max(max, point[axis]), -Infinity),
  ]);
  const margin = Math.min(zoomInput.checked ? 3 * MARGIN_PX : MARGIN_PX, canvas.clientHeight / 6);
  const scale = Math.min(
    Math.max(canvas.clientWidth - 2 * margin, 1) / Math.max(right - left, 50),
    Math.max(canvas.clientHeight - 2 * margin, 1) / Math.max(top - bottom, 50),
  );
  const x = (canvas.clientWidth - (left + right) * scale) / 2;
  view = { scale, x, y: (canvas.clientHeight + (top + bottom) * scale) / 2 };
}

/** @param {CanvasRenderingContext2D} context @param {Point} point @param {number} radius @param {string} colour */
function drawDot(context, [x, y], radius, colour) {
  context.fillStyle = colour;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}

/** Groups the marks in view. The spots with the most marks become the centers. */
function findPlaces() {
  const locateMark = (/** @type {typeof payment} */ { stall }) => projectPoint(stall ?? [0, 0]);
  const visible = listMarked().filter((marked) => {
    const [x, y] = locateMark(marked);
    return x >= 0 && x <= canvas.clientWidth && y >= 0 && y <= canvas.clientHeight;
  });
  /** @type {typeof places} */
  const found = [];
  const getSpot = (/** @type {typeof payment} */ marked) =>
    locateMark(marked)
      .map((pixels) => Math.round(pixels / 4))
      .join();
  for (const [, marked] of groupItems(visible, getSpot)) {
    const [x, y] = locateMark(marked[0]);
    const place = found.find(
      ({ center }) => Math.hypot(center[0] - x, center[1] - y) < PLACE_RADIUS_PX,
    );
    if (place) place.marked = place.marked.concat(marked);
    else found.push({ center: [x, y], marked });
  }
  return found.sort((left, right) => right.marked.length - left.marked.length);
}

/**
 * Returns the groups of `items` with equal keys, largest first.
 * @template T
 * @param {T[]} items @param {(item: T) => string} getKey
 */
function groupItems(items, getKey) {
  /** @type {Map<string, T[]>} */
  const groups = new Map();
  for (const item of items) {
    const group = groups.get(getKey(item)) ?? [];
    group.push(item);
    groups.set(getKey(item), group);
  }
  return [...groups].sort(([, left], [, right]) => right.length - left.length);
}

/** Counts the most frequent of `labels`, and adds up the others. @param {string[]} labels */
function formatCounts(labels) {
  const groups = groupItems(labels, (label) => label);
  const otherCount = groups.slice(MAX_LISTED_ITEM_COUNT).flatMap(([, group]) => group).length;
  return groups
    .slice(0, MAX_LISTED_ITEM_COUNT)
    .map(([label, group]) => `${group.length} ${label}`)
    .concat(otherCount > 0 ? [`${otherCount} more`] : [])
    .join("; ");
}

/** @param {NonNullable<typeof payment.absent>} absent */
function describeAbsence([node, absence]) {
  return `${describeNode(node)}, which was ${absence}`;
}

/** Draws each count in a badge, which tells it from a node's label. @param {CanvasRenderingContext2D} context */
function drawStallCounts(context) {
  context.textAlign = "center";
  for (const { center, marked } of places.slice(0, MAX_PLACE_COUNT)) {
    const text = String(marked.length);
    const width = context.measureText(text).width + 8;
    const x = Math.max(center[0] - width / 2 - 4, width / 2);
    const y = Math.max(center[1] - 10, 8);
    context.fillStyle = getColour("line-2");
    context.beginPath();
    context.roundRect(x - width / 2, y - 8, width, 15, 7);
    context.fill();
    context.fillStyle = "white";
    context.fillText(text, x, y + 4);
  }
}

/** Lists the places that have a count on the map. @param {(Point | null)[]} snapshot */
function showPlaces(snapshot) {
  const table = getElement("stall-places", HTMLTableElement);
  const rows = places.slice(0, MAX_PLACE_COUNT).map(({ center, marked }) => {
    const distances = town.kiosks.flatMap((node) => {
      const point = snapshot[node] && projectPoint(snapshot[node]);
      return point ? [[node, Math.hypot(point[0] - center[0], point[1] - center[1])]] : [];
    });
    const [nearest] = distances.sort(([, left], [, right]) => left - right);
    const name = nearest
      ? `${describeNode(nearest[0])}, ${Math.round(nearest[1] / view.scale)} m`
      : "";
    const labels = marked.map(({ absent, outcome }) =>
      absent ? `for ${describeAbsence(absent)}` : formatName(outcome),
    );
    return [String(marked.length), name, formatCounts(labels)];
  });
  const otherCount = places.slice(MAX_PLACE_COUNT).flatMap(({ marked }) => marked).length;
  if (otherCount > 0) rows.push([String(otherCount), "elsewhere in view", ""]);
  table.replaceChildren();
  if (rows.length === 0) return;
  const titles = ["Stalls", "Nearest kiosk", "Absent device, or else the cause"];
  for (const [index, texts] of [titles, ...rows].entries()) {
    const row = table.insertRow();
    for (const text of texts) {
      row.appendChild(document.createElement(index === 0 ? "th" : "td")).textContent = text;
    }
  }
}

/** Names the devices that were absent during the marked payments of the whole town. */
function showAbsentNodes() {
  const marked = listMarked();
  const labels = marked.flatMap(({ absent }) => (absent ? [`for ${describeAbsence(absent)}`] : []));
  const sample = town.sampleStep > 1 ? `The map has one payment in ${town.sampleStep}. ` : "";
  const counts = labels.length > 0 ? `: ${formatCounts(labels)}` : "";
  getElement("stall-summary", HTMLParagraphElement).textContent =
    marked.length > 0
      ? `${sample}${labels.length} of the ${marked.length} marked payments waited for an absent device${counts}.`
      : sample;
}

/** Draws the nodes, and a mark where each payment that was not on time stalled. */
function drawBackground() {
  const position = Math.floor((payment.timeS / town.durationS) * town.snapshots.length);
  const snapshot = town.snapshots[Math.min(position, town.snapshots.length - 1)];
  const ownPoints = Object.values(payment.points);
  fitView(
    zoomInput.checked && ownPoints.length ? ownPoints : snapshot.filter((point) => point !== null),
  );
  const context = resetContext(background);
  const [phoneColour, kioskColour] = ["phone", "muted"].map(getColour);
  snapshot.forEach((point, node) => {
    if (!point) return;
    const [x, y] = projectPoint(point);
    const size = kiosks.has(node) ? 4 : 2;
    context.fillStyle = kiosks.has(node) ? kioskColour : phoneColour;
    context.fillRect(x - size / 2, y - size / 2, size, size);
  });
  context.globalAlpha = 0.45;
  for (const { stall, outcome } of listMarked()) {
    if (stall) drawDot(context, projectPoint(stall), 2.5, getColour(outcome));
  }
  context.globalAlpha = 1;
  places = findPlaces();
  showPlaces(snapshot);
  const scaleM = 10 ** Math.floor(Math.log10(150 / view.scale));
  context.fillStyle = kioskColour;
  context.fillRect(8, canvas.clientHeight - 10, scaleM * view.scale, 2);
  context.fillText(`${scaleM} m`, 14 + scaleM * view.scale, canvas.clientHeight - 5);
}

/**
 * Draws the part of a message's way that it has covered at `timeMs`. One that never arrived stops halfway.
 * @param {CanvasRenderingContext2D} context @param {Wait} wait @param {number} timeMs
 */
function drawMessage(context, [stage, , sender, receiver, startMs, endMs], timeMs) {
  const points = [payment.points[sender], payment.points[receiver]];
  if (timeMs < startMs || !(stage in STAGE_COLOURS) || !points.every(Boolean)) return;
  const [from, to] = points.map(projectPoint);
  const lastMs = endMs ?? eventTimesMs[eventTimesMs.length - 1];
  const fraction =
    (timeMs >= lastMs ? 1 : (timeMs - startMs) / (lastMs - startMs)) * (endMs === null ? 0.5 : 1);
  /** @type {Point} */
  const head = [from[0] + (to[0] - from[0]) * fraction, from[1] + (to[1] - from[1]) * fraction];
  const isChannelUpdate = STAGE_COLOURS[stage] !== "text";
  const colour = getColour(STAGE_COLOURS[stage]);
  context.strokeStyle = colour;
  context.lineWidth = isChannelUpdate ? 3 : 1;
  context.setLineDash(isChannelUpdate && endMs !== null ? [] : [5, 4]);
  context.beginPath();
  context.moveTo(...from);
  context.lineTo(...head);
  context.stroke();
  if (fraction < 1) drawDot(context, head, 5, colour);
}

/** Draws the payment as it was at the slider's position. */
function drawFrame() {
  const position = progressInput.valueAsNumber * (eventTimesMs.length - 1);
  const [earlierMs, laterMs] = [Math.floor, Math.ceil].map(
    (round) => eventTimesMs[round(position)],
  );
  const timeMs = earlierMs + (laterMs - earlierMs) * (position % 1);
  getElement("clock", HTMLOutputElement).value = `+${formatDuration(timeMs)}`;
  const context = resetContext(canvas);
  context.drawImage(background, 0, 0, canvas.clientWidth, canvas.clientHeight);
  payment.waits.forEach((wait, index) => {
    const [, , , , startMs, endMs] = wait;
    drawMessage(context, wait, timeMs);
    waitTable.rows[index].className =
      timeMs < startMs ? "future" : timeMs < (endMs ?? Infinity) ? "active" : "";
  });
  context.setLineDash([]);
  context.strokeStyle = "white";
  context.lineWidth = 3;
  for (const [node, point] of Object.entries(payment.points)) {
    const [x, y] = projectPoint(point);
    const role = { [payment.payer]: "payer ", [payment.payee]: "payee " }[Number(node)] ?? "";
    drawDot(context, [x, y], 6, "white");
    drawDot(context, [x, y], 4, getColour("text"));
    // The payer and the payee of a counter payment stand together.
    const labelY = y + (Number(node) === payment.payee ? 17 : -8);
    const label = role + labelNode(Number(node));
    context.strokeText(label, x + 6, labelY);
    context.fillText(label, x + 6, labelY);
  }
  drawStallCounts(context);
}

function redrawMap() {
  showAbsentNodes();
  drawBackground();
  drawFrame();
}

function startReplay() {
  cancelAnimationFrame(animationId);
  const startMs = performance.now();
  const advanceReplay = () => {
    progressInput.valueAsNumber = (performance.now() - startMs) / (eventTimesMs.length * STEP_MS);
    drawFrame();
    if (progressInput.valueAsNumber < 1) animationId = requestAnimationFrame(advanceReplay);
  };
  advanceReplay();
}

/** Shows the end state of `selected`. @param {typeof payment} selected */
function selectPayment(selected) {
  cancelAnimationFrame(animationId);
  payment = selected;
  const { index, timeS, payer, payee, cents, isCounter, reason, outcome, waits, absent } = payment;
  const times = waits.flatMap(([, , , , startMs, endMs]) => [startMs, endMs ?? startMs]);
  eventTimesMs = [...new Set([0, ...times])].sort((left, right) => left - right);
  indexInput.valueAsNumber = index;
  progressInput.valueAsNumber = 1;
  getElement("payment-summary", HTMLParagraphElement).textContent =
    `${isCounter ? "Counter" : "Remote"} payment ${index} at ${timeS} s: ${cents} cents from ` +
    `${describeNode(payer)} to ${describeNode(payee)}. ${reason ? `Failed (${formatName(reason)})` : "Saved"}, ` +
    `${outcome === ON_TIME ? "" : "not on time: "}${formatName(outcome)}.` +
    (absent ? ` It waited for ${describeAbsence(absent)}.` : "");
  waitTable.replaceChildren();
  for (const [stage, attempt, sender, receiver, startMs, endMs] of waits) {
    const row = waitTable.insertRow();
    const duration = endMs === null ? "never" : formatDuration(endMs - startMs);
    const ends = `${labelNode(sender)} → ${labelNode(receiver)}`;
    for (const text of [attempt ? `#${attempt}` : "", stage, ends, duration]) {
      row.insertCell().textContent = text;
    }
  }
  redrawMap();
}

/** @param {typeof payment | undefined} selected */
function replayPayment(selected) {
  if (!selected) return;
  selectPayment(selected);
  startReplay();
}

function selectNextPayment() {
  const candidates = listFiltered();
  replayPayment(candidates.find(({ index }) => index > payment.index) ?? candidates[0]);
}

/** Repeated clicks step through the payments of a place. @param {MouseEvent} event */
function selectClickedPayment(event) {
  const measureDistance = (/** @type {(typeof places)[0]} */ { center: [x, y] }) =>
    Math.hypot(x - event.offsetX, y - event.offsetY);
  const [place] = places
    .filter((candidate) => measureDistance(candidate) < PLACE_RADIUS_PX)
    .sort((left, right) => measureDistance(left) - measureDistance(right));
  replayPayment(place?.marked[(place.marked.indexOf(payment) + 1) % place.marked.length]);
}

function buildLegend() {
  const outcomes = [...new Set(payments.map(({ outcome }) => outcome))].sort();
  causeFilter.append(
    new Option("all payments", ""),
    ...outcomes.map((name) => new Option(formatName(name), name)),
  );
  const marks = outcomes.filter((name) => name !== ON_TIME).map((name) => [name, formatName(name)]);
  const items = [
    ["phone", "phone"],
    ["muted", "kiosk"],
    ["line-0", "lock"],
    ["good", "settle"],
    ["line-2", "release"],
  ];
  const legend = getElement("map-legend", HTMLParagraphElement);
  [...items, ...marks].forEach(([colour, label], position) => {
    const [item, swatch] = ["span", "i"].map((name) => document.createElement(name));
    swatch.style.background = getColour(colour);
    item.append(position === items.length ? "Stalled here (click one): " : "", swatch, label);
    legend.append(item);
  });
}

buildLegend();
indexInput.addEventListener("change", () => {
  replayPayment(
    payments.find(({ index }) => index >= indexInput.valueAsNumber) ??
      payments[payments.length - 1],
  );
});
causeFilter.addEventListener("change", selectNextPayment);
getElement("next-payment", HTMLButtonElement).addEventListener("click", selectNextPayment);
getElement("replay", HTMLButtonElement).addEventListener("click", startReplay);
progressInput.addEventListener("input", () => {
  cancelAnimationFrame(animationId);
  drawFrame();
});
zoomInput.addEventListener("change", redrawMap);
canvas.addEventListener("click", selectClickedPayment);
addEventListener("resize", redrawMap);
// `report.html#7` opens payment 7. The default is an on-time payment over four channels.
const findLinkedPayment = () => payments.find(({ index }) => `#${index}` === location.hash);
addEventListener("hashchange", () => replayPayment(findLinkedPayment()));
const typical = payments.findLast(
  ({ outcome, points }) => outcome === ON_TIME && Object.keys(points).length === 5,
);
selectPayment(findLinkedPayment() ?? typical ?? payment);
