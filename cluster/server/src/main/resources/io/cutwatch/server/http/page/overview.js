// Every interval of a cut that is too wide for the diagram, on one axis of Lamport time.

import { html, svg } from "./dom.js";
import { linkWith } from "./place.js";
import { number } from "./units.js";

const WIDTH = 1000;
const HEIGHT = 220;

// Far outliers run off the edge, so that they do not squeeze the rest together.
const OUTLIERS = 0.02;

const BY_NAME = new Intl.Collator("en", { numeric: true }).compare;

export function overview({ lanes }, detection) {
  const members = lanes.filter((lane) => lane.interval);
  if (members.every((lane) => lane.detailed)) {
    return undefined;
  }
  members.sort((a, b) => (a.interval.start?.time ?? 0) - (b.interval.start?.time ?? 0));
  const x = scale(members);
  const rowHeight = HEIGHT / members.length;
  const bar = (lane, i) => {
    const { start, end } = lane.interval;
    const left = start ? x(start.time) : 0;
    const right = end ? x(end.time) : WIDTH;
    return svg(
      "a",
      { href: linkWith({ detection, process: [lane.process] }), tabindex: -1 },
      svg("title", {}, lane.process),
      svg("rect", {
        class: lane.detailed ? "chosen" : "",
        x: left,
        y: i * rowHeight,
        width: Math.max(2, right - left),
        height: Math.max(rowHeight * 0.8, lane.detailed ? 2 : 0.5),
      }),
    );
  };
  const cut = members.map((lane, i) => `${x(lane.cut + 0.5)},${(i + 0.4) * rowHeight}`);
  return html(
    "figure",
    { class: "overview" },
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none" },
      members.map(bar),
      svg("polyline", { class: "cut", points: cut.join(" ") }),
    ),
    html(
      "figcaption",
      {},
      `All ${number(members.length)} intervals and the cut through them, by Lamport time. `,
      "The dark ones are shown in detail below. Click another, or ",
      html(
        "label",
        {},
        "choose a process to detail",
        html(
          "select",
          { "data-detection": detection },
          html("option", { value: "", disabled: "", selected: "" }, ""),
          members
            .map((lane) => lane.process)
            .sort(BY_NAME)
            .map((process) => html("option", { value: process }, process)),
        ),
      ),
    ),
  );
}

function scale(members) {
  const times = members
    .flatMap((lane) => [lane.interval.start?.time, lane.interval.end?.time, lane.cut])
    .filter(Boolean)
    .sort((a, b) => a - b);
  const trimmed = Math.floor(times.length * OUTLIERS);
  const least = (times[trimmed] ?? 0) - 1;
  const span = (times.at(-1 - trimmed) ?? 0) + 1 - least;
  return (at) => WIDTH * Math.min(0.998, Math.max(0.002, 0.05 + (0.9 * (at - least)) / span));
}
