// The chosen detection, or a near miss of the chosen watch: its pictures and the node's words.

import { address, get } from "./api.js";
import { diagram } from "./diagram.js";
import { advice, html, table, update } from "./dom.js";
import { overview } from "./overview.js";
import { linkTo, linkWith } from "./place.js";

const RETRY_MS = 5000;
const HEADLINES_AT_ONCE = 1000;

let shownKey;
let failedAt;

// While a re-armed watch shows a near miss for want of a new detection: how many it had.
let shownMissAt;

export function forgetExplanation() {
  shownKey = undefined;
}

export function withdrawExplanation(why) {
  forgetExplanation();
  update("explanation", html("p", { class: "empty" }, why));
  document.getElementById("explanation").setAttribute("aria-busy", false);
}

const hasFailing = (watch) => watch.expect === undefined && watch.detection_count > watch.known_count;

// It is fetched once, and then holds still while the user reads.
export async function showExplanation(report, edition, here) {
  const watch = report.watches.find((each) => each.name === here.watch);
  const detected = (watch ? [watch] : report.watches).some((each) => each.detection_count > 0);
  const key = JSON.stringify([
    report.run,
    edition,
    here.detection ?? [
      here.watch,
      watch?.condition,
      watch?.since_micros,
      here.view,
      detected,
      (watch ? [watch] : report.watches).some(hasFailing),
      report.finished,
      report.settled,
      // Late gaps come and go while a run is live. A loss, as from `abandon`, outdates their advice.
      report.finished ? watch?.gaps : watch?.gaps.filter((gap) => gap.lost).length,
    ],
    here.process,
  ]);
  const isOutdated = shownMissAt !== undefined && shownMissAt !== watch?.detection_count;
  const isRetryDue = failedAt !== undefined && Date.now() - failedAt > RETRY_MS;
  if (key === shownKey && !isOutdated && !isRetryDue) {
    return;
  }
  shownMissAt = undefined;
  shownKey = key;
  failedAt = undefined;
  const card = document.getElementById("explanation");
  card.setAttribute("aria-busy", true);
  const content = await explain(report, watch, detected, here, card.clientWidth - 32).catch((error) => {
    failedAt = key === shownKey ? Date.now() : failedAt;
    return [
      html("p", { class: "error", role: "alert" }, error.message),
      html("button", { "data-action": "refresh" }, "Try again"),
    ];
  });
  if (key === shownKey) {
    update("explanation", content);
    card.setAttribute("aria-busy", false);
    centre(card.querySelector(".diagram .focus"));
    if (here.detection !== undefined && card.getBoundingClientRect().top < 0) {
      card.scrollIntoView();
    }
  }
}

function centre(line) {
  const frame = line?.closest(".scroll");
  frame?.scrollTo({ left: line.x1.baseVal.value - frame.clientWidth / 2 });
}

async function explain(report, watch, detected, here, room) {
  const { run } = report;
  if (here.detection === undefined && here.watch !== undefined && !watch) {
    return html(
      "p",
      { class: "empty" },
      "This run has no watch ",
      html("bdi", {}, here.watch),
      ". It may have been removed.",
    );
  }
  const detection = here.detection ?? (detected ? await usualDetection(report, watch, here) : undefined);
  if (detection === undefined && !watch) {
    return html("p", { class: "empty" }, "Choose a watch to see how close it has come to holding.");
  }
  const subject = detection === undefined ? { run, watch: watch.name } : { run, detection, process: here.process };
  const { words, excerpt, removed } = await get("explain", { ...subject, format: "outline" });
  const [title, ...rest] = words;
  return [
    html(
      "div",
      { class: "line" },
      html("h2", { class: "title" }, title.heading),
      html(
        "div",
        { class: "tools" },
        watch &&
          detected &&
          html(
            "a",
            {
              class: "button",
              href: linkWith({ view: detection === undefined ? "first" : "miss", detection: undefined, process: [] }),
            },
            detection === undefined ? "First detection" : "Near miss",
          ),
        detection !== undefined &&
          !removed &&
          html("a", { class: "button", href: linkTo({ run, detection, incident: detection }) }, "Its incident"),
        !report.settled && html("span", { class: "muted" }, `as of ${new Date().toISOString().slice(11, 19)}Z`),
        html("button", { "data-action": "refresh" }, "Refresh"),
        excerpt &&
          html(
            "a",
            {
              class: "button",
              href: address("explain", { ...subject, format: "shiviz" }),
              download: "cutwatch-shiviz.log",
            },
            "ShiViz log",
          ),
      ),
    ),
    excerpt && [overview(excerpt, detection), diagram(excerpt, room)],
    html("div", { class: "words" }, rest.map(block)),
  ];
}

// The most pressing one. A re-armed watch shows its newest since then, and until there is one a near miss.
async function usualDetection(report, watch, { view }) {
  const { run } = report;
  if (watch && view === "miss") {
    return undefined;
  }
  if (watch?.since_micros === undefined || view === "first") {
    const { watches } = report;
    return mostPressing(run, watch ?? watches.find(hasFailing) ?? watches.find((each) => each.detection_count > 0));
  }
  const [newest] = (await get("search", { run, watch: watch.name, limit: 1 })).matches;
  shownMissAt = newest.armed ? undefined : watch.detection_count;
  return newest.armed ? newest.headline.sequence : undefined;
}

// Its first detection that is not known, or else its first.
async function mostPressing(run, watch) {
  const skipsKnown = watch.known_count > 0 && hasFailing(watch);
  for (let skip = 0; ;) {
    const page = await get("headlines", { run, watch: watch.name, skip, limit: skipsKnown ? HEADLINES_AT_ONCE : 1 });
    const found = page.find((each) => !(skipsKnown && each.known));
    if (found || page.length === 0) {
      return found?.sequence;
    }
    skip += page.length;
  }
}

function block(words) {
  if (words.table) {
    return table(words.table);
  }
  return words.heading ? html("h3", {}, words.heading) : html("p", {}, advice(words.sentence));
}
