// The space-time diagram of an excerpt. Messages have no wall time, so across is causal order:
// each point stands to the right of its causes.

import { html, svg } from "./dom.js";
import { count, shorten, shortenNames, time } from "./units.js";

const LANE_HEIGHT = 64;
const GO_BETWEEN_HEIGHT = 26;
const MARGIN = 30;
const NAME_LETTERS = 28;
const LEAST_COLUMN = 18;
const BAR_HEIGHT = 20;
const LABEL_LETTERS = 36;

// The order of things that share a lane and a Lamport time.
const RANK = { receive: 0, event: 1, send: 2 };

const ruler = document.createElement("canvas").getContext("2d");
ruler.font = "600 12px system-ui, sans-serif";
const widthOf = (text) => Math.ceil(ruler.measureText(text).width);

export function diagram(excerpt, room) {
  const rows = arrangeRows(excerpt);
  const messages = excerpt.messages.map((message) => ({
    send: pointAt(rows.get(message.from), "send", message.sent_at),
    receive: pointAt(rows.get(message.to), "receive", message.received_at),
    onChain: excerpt.heard.some((news) => news.chain.some((hop) => JSON.stringify(hop) === JSON.stringify(message))),
  }));
  const lanes = [...rows.values()];
  const names = shortenNames(
    lanes.map((row) => row.lane.process),
    NAME_LETTERS,
  );
  const namesWidth = 24 + Math.max(...names.map(widthOf));
  const width = spread(lanes, messages, Math.floor(room - namesWidth));
  const height = lanes.at(-1).y + MARGIN + 8;
  const hasCut = lanes[0].lane.cut !== undefined;
  return html(
    "figure",
    { class: "diagram" },
    html(
      "div",
      { class: "frame" },
      svg(
        "svg",
        { width: namesWidth, height, class: "names" },
        lanes.map((row, i) => name(row, names[i], namesWidth)),
      ),
      html(
        "div",
        { class: "scroll" },
        svg(
          "svg",
          { width, height, role: "img", "aria-label": "Space-time diagram" },
          svg("defs", {}, arrowhead("message"), arrowhead("chain")),
          lanes.map((row) => drawLane(row, width)),
          messages.map((message) => drawMessage(message, excerpt.direct, hasCut)),
          hasCut && drawCut(lanes, height),
          lanes.map((row) => drawEvents(row, width, excerpt)),
        ),
      ),
    ),
    html(
      "figcaption",
      {},
      key("interval", "the part holds"),
      hasCut && key("cut", "a cut at which all hold"),
      key("chain", hasCut ? "the last news of each other" : "what kept them apart"),
      key("message", excerpt.direct ? "other messages nearby" : "other clock entries nearby"),
      html("span", {}, "Across is causal order, not time."),
    ),
  );
}

const key = (kind, text) => html("span", { class: `key ${kind}` }, text);

// Lanes go down in the order in which they come into the story, so that chains of messages descend.
function arrangeRows({ lanes, heard, messages }) {
  const isMain = (index) =>
    heard.length === 0
      ? lanes[index].interval !== undefined
      : heard.some((news) => news.hearer === index || news.about === index);
  const shown = [...lanes.keys()].filter((index) => lanes[index].detailed);
  const start = (index) => lanes[index].interval.start?.time ?? 0;
  const firstStart = Math.min(...shown.filter(isMain).map(start));
  const firstSend = (index) => Math.min(...messages.filter((message) => message.from === index).map((m) => m.sent_at));
  const entrance = (index) => (isMain(index) ? start(index) : Math.max(firstStart, firstSend(index)) + 0.5);
  const rows = new Map();
  let top = 6;
  for (const index of shown.sort((a, b) => entrance(a) - entrance(b))) {
    const height = isMain(index) ? LANE_HEIGHT : GO_BETWEEN_HEIGHT;
    const lane = lanes[index];
    // Each hold has a lane, but all the points of one history are in one order.
    const history = [...rows.values()].find((other) => other.lane.history === lane.history)?.history ?? { cut: 0 };
    history.cut = Math.max(history.cut, lane.cut ?? Infinity);
    const row = { lane, history, isMain: isMain(index), y: top + height / 2 + 6, points: new Map() };
    for (const event of lane.events) {
      pointAt(row, "event", event.time).event = event;
    }
    rows.set(index, row);
    top += height;
  }
  return rows;
}

function pointAt(row, kind, at) {
  const id = `${kind} ${at}`;
  if (!row.points.has(id)) {
    row.points.set(id, { row, kind, at });
  }
  return row.points.get(id);
}

// Gives each point its x, and returns the width. All that is before the cut goes to its left.
function spread(rows, messages, room) {
  const isAfterCut = (point) => point.at > point.row.history.cut;
  const points = rows
    .flatMap((row) => [...row.points.values()])
    .sort((a, b) => isAfterCut(a) - isAfterCut(b) || a.at - b.at || RANK[a.kind] - RANK[b.kind]);
  let last = 0;
  let cut;
  for (const point of points) {
    if (isAfterCut(point)) {
      cut ??= ++last;
    }
    const causes = messages.filter((message) => message.receive === point);
    const before = point.row.history.latest;
    const isSameEvent = point.kind === "event" && before?.kind === "event" && before.at === point.at;
    point.column = isSameEvent
      ? before.column
      : Math.max(before?.column ?? 0, cut ?? 0, ...causes.map((m) => m.send.column)) + 1;
    point.row.history.latest = point;
    last = Math.max(last, point.column);
  }
  cut ??= ++last;
  delaySends(points, messages, (point) => (isAfterCut(point) ? last + 1 : cut));
  const step = Math.max(LEAST_COLUMN, (room - MARGIN) / (last + 1));
  points.forEach((point) => {
    point.x = point.column * step;
  });
  rows.forEach((row) => {
    row.cutX = cut * step;
  });
  return step * (last + 1) + MARGIN;
}

// Moves sends to the right, so that arrows are short and steep.
function delaySends(points, messages, limitOf) {
  const next = new Map();
  for (const point of points.toReversed()) {
    if (point.kind === "send") {
      const effects = messages.filter((message) => message.send === point);
      const limits = effects.map((message) => message.receive.column);
      point.column = Math.min(limitOf(point), next.get(point.row.history) ?? Infinity, ...limits) - 1;
    }
    next.set(point.row.history, point.column);
  }
}

const name = ({ lane, isMain, y }, text, width) =>
  svg("text", { x: width - 10, y: y + 4, class: isMain ? "member" : "" }, text, svg("title", {}, lane.process));

const arrowhead = (kind) =>
  svg(
    "marker",
    {
      id: `${kind}-head`,
      class: kind,
      viewBox: "0 0 10 10",
      refX: 10,
      refY: 5,
      orient: "auto",
      markerWidth: 9,
      markerHeight: 9,
      markerUnits: "userSpaceOnUse",
    },
    svg("path", { d: "M0 1 10 5 0 9z" }),
  );

const xOf = (row, event) => pointAt(row, "event", event.time).x;

function drawLane(row, width) {
  const { interval } = row.lane;
  const line = svg("line", { class: "lane", x1: 0, x2: width, y1: row.y, y2: row.y });
  if (!interval) {
    return line;
  }
  const left = interval.start ? xOf(row, interval.start) : -BAR_HEIGHT;
  const right = interval.end ? xOf(row, interval.end) : width + BAR_HEIGHT;
  const height = row.isMain ? BAR_HEIGHT : BAR_HEIGHT / 2;
  return [
    line,
    svg(
      "rect",
      {
        class: "interval",
        x: left,
        y: row.y - height / 2,
        width: right - left,
        height,
        rx: 4,
      },
      svg("title", {}, interval.terms.join(" AND ")),
    ),
  ];
}

function drawMessage({ send, receive, onChain }, direct, hasCut) {
  const kind = onChain ? "chain" : "message";
  return svg(
    "line",
    {
      class: [kind, !direct && "entry", onChain && !hasCut && "focus"].filter(Boolean).join(" "),
      x1: send.x,
      y1: send.row.y,
      x2: receive.x,
      y2: receive.row.y,
      "marker-end": `url(#${kind}-head)`,
    },
    svg("title", {}, `${send.row.lane.process} to ${receive.row.lane.process}`),
  );
}

function drawCut([{ cutX }], height) {
  return [
    svg("line", { class: "cut focus", x1: cutX, x2: cutX, y1: 16, y2: height - 4 }),
    svg("text", { class: "cut", x: cutX, y: 11 }, "cut"),
  ];
}

const describe = (event) => event.what + (event.note === undefined ? "" : ` (${event.note})`);

// A main lane names its interval's ends and, where there is room, what the others had heard of.
function drawEvents(row, width, { lanes, heard }) {
  const { events, interval } = row.lane;
  const taken = { above: [], below: [] };
  const label = (event, sides, kind, lean = 0) => {
    const text = shorten(describe(event), LABEL_LETTERS);
    const half = widthOf(text) / 2 + 5;
    const x = Math.min(width - half, Math.max(half, xOf(row, event) + lean * (half - 14)));
    const side = sides.find((each) => taken[each].every(([a, b]) => x + half < a || x - half > b));
    taken[side]?.push([x - half, x + half]);
    const y = row.y + (side === "above" ? -16 : 24);
    return row.isMain && side && svg("text", { class: kind, x, y }, text);
  };
  const ends = [interval?.start, interval?.end].filter(Boolean);
  const isEnd = (event) => ends.some((end) => end.time === event.time);
  const wasHeard = (event) => heard.some((news) => lanes[news.about] === row.lane && news.event?.time === event.time);
  return [
    // They lean outward, away from the cut.
    ends.map((event) => label(event, ["above", "below"], "label end", event === interval.start ? -1 : 1)),
    events
      .filter((event) => !isEnd(event) && (wasHeard(event) || event.note !== undefined))
      .map((event) => label(event, ["below", "above"], "label")),
    events.map((event, i) => [
      i > 0 && drawSkipped(row, events[i - 1], event),
      svg(
        "circle",
        {
          class: isEnd(event) ? "event end" : "event",
          cx: xOf(row, event),
          cy: row.y,
          r: isEnd(event) && row.isMain ? 5 : 3.5,
        },
        svg(
          "title",
          {},
          `${describe(event)}\nevent ${event.position}`,
          event.micros !== undefined && ` at ${time(event.micros)}`,
        ),
      ),
    ]),
  ];
}

function drawSkipped(row, before, after) {
  const skipped = after.position - before.position - 1;
  const x = (xOf(row, before) + xOf(row, after)) / 2;
  return (
    skipped > 0 &&
    svg("text", { class: "skipped", x, y: row.y + 4 }, "//", svg("title", {}, `${count(skipped, "event")} left out`))
  );
}
