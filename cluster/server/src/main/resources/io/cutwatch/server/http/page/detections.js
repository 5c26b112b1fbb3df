// One page of a run's or a watch's detections, the newest first.

import { get } from "./api.js";
import { html, table, update } from "./dom.js";
import { linkWith } from "./place.js";
import { number, time } from "./units.js";

const PAGE = 10;

// Detections never change, so a page is fetched again only when it would hold others.
let fetched = {};

export async function showDetections(report, here, isCurrent) {
  const watch = report.watches.find((each) => each.name === here.watch);
  const total = watch ? watch.detection_count : report.last_sequence;
  const through = Math.min(here.through ?? total, total);
  const skip = Math.max(0, through - PAGE);
  const request = { run: report.run, watch: watch?.name, skip, limit: through - skip };
  const key = JSON.stringify([request, watch?.condition]);
  const headlines =
    key === fetched.key ? fetched.headlines : through > 0 ? await get("headlines", request) : [];
  fetched = { key, headlines };
  if (!isCurrent()) {
    return;
  }
  const turn = (text, isPossible, to) =>
    html("a", { class: "button", href: isPossible && linkWith({ through: to }) }, text);
  update("detections",
    html("div", { class: "line" },
      html("h2", {}, "Detections", watch && [" of ", html("bdi", {}, watch.name)]),
      total > 0 && html("div", { class: "tools" },
        html("span", { class: "muted" }, `${number(skip + 1)}–${number(through)} of ${number(total)}`),
        turn("Newest", here.through !== undefined, undefined),
        turn("Newer", through < total, through + PAGE),
        turn("Older", skip > 0, skip),
        turn("Oldest", skip > 0, PAGE))),
    total > 0
      ? table([
        ["#", "watch", "where", "at"],
        ...headlines.toReversed().map((headline) => row(headline, here)),
      ])
      : html("p", { class: "empty" }, "Nothing has been detected."));
}

function row(headline, here) {
  const { sequence, processes, width } = headline;
  const keys = Object.entries(headline.bindings)
    .filter(([, value]) => !processes.includes(value))
    .map(([name, value]) => `$${name} = ${value}`);
  const others = width > processes.length ? ` and ${number(width - processes.length)} more` : "";
  return [
    html("a", {
      class: "whole-row",
      href: linkWith({ detection: sequence, process: [] }),
      "aria-current": sequence === here.detection,
    }, number(sequence)),
    headline.watch,
    [keys.length > 0 && html("code", {}, `${keys.join(", ")} `), processes.join(", ") + others],
    headline.micros === undefined ? "" : time(headline.micros),
  ];
}
