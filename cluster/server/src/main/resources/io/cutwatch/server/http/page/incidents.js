// The most pressing incidents of the run or of one watch. Each leads to its detections.

import { get } from "./api.js";
import { html, isHeld, table, update } from "./dom.js";
import { linkTo, linkWith } from "./place.js";
import { count, number, time } from "./units.js";

const FEW = 5;
const MORE = 200;

// The node is asked again only when it may have more to say.
let known = {};
let asking;

export async function showIncidents(report, edition, here) {
  const limit = here.incidents ?? FEW;
  const subject = JSON.stringify([report.run, edition, limit]);
  known = known.subject === subject ? { ...known, here } : { subject, limit, here };
  draw();
  // Rows must not move under a pointer that is about to click one.
  const isDue = () => !known.answer || (known.answer.through < report.last_sequence && !isHeld("incidents"));
  if (asking === subject) {
    return;
  }
  asking = subject;
  try {
    for (let hasMore = true; hasMore && known.subject === subject && isDue();) {
      const answer = await get("incidents", { run: report.run, limit });
      hasMore = answer.through < answer.last_sequence;
      if (known.subject === subject) {
        known.answer = answer;
        draw();
      }
    }
  } finally {
    asking = asking === subject ? undefined : asking;
  }
}

export function withdrawIncidents() {
  known = {};
  draw();
}

function draw() {
  const { answer, limit, here } = known;
  const isWanted = (watch) => (here.watch ?? watch) === watch;
  const shown = (answer?.incidents ?? []).filter((each) => isWanted(each.watch)).slice(0, limit);
  if (shown.length === 0) {
    update("incidents");
    return;
  }
  const total = Object.entries(answer.counts).reduce((sum, [watch, some]) => sum + (isWanted(watch) ? some : 0), 0);
  const button = (text, changes) => html("a", { class: "button", href: linkWith(changes) }, text);
  update(
    "incidents",
    html(
      "div",
      { class: "line" },
      html("h2", {}, count(total, "incident")),
      html(
        "div",
        { class: "tools" },
        answer.through < answer.last_sequence &&
          html("span", { class: "muted" }, `in the first ${count(answer.through, "detection")}`),
        here.incident !== undefined && button("Detections of all", { incident: undefined, through: undefined }),
        total > limit && button("More", { incidents: limit + MORE }),
        limit > FEW && button("Fewer", { incidents: undefined }),
      ),
    ),
    table([["#", "watch", "what", "from"], ...shown.map((each) => row(each, here))]),
  );
}

function row({ first, watch, summary, from_micros }, here) {
  const there = { run: here.run, watch: here.watch, incidents: here.incidents, incident: first, detection: first };
  return [
    html("a", { class: "whole-row", href: linkTo(there), "aria-current": first === here.incident }, number(first)),
    watch,
    html("div", { class: "where" }, summary),
    from_micros === undefined ? "" : time(from_micros),
  ];
}
