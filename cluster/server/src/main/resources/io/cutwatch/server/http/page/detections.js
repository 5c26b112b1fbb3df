// One page of the detections that fit the filter, the newest first.

import { badge, html, isHeld, table, update } from "./dom.js";
import { linkWith } from "./place.js";
import { PAGE, search } from "./search.js";
import { count, number, time } from "./units.js";

// The list as it is on screen: for which filter and page, and from which place back.
let shown = {};

// A long search goes on beside the page's refreshes, until the user asks for something else.
let running;

export async function showDetections(report, edition, here) {
  const watch = report.watches.find((each) => each.name === here.watch);
  showWatchChoice(report, here);
  if (here.watch !== undefined && !watch) {
    withdrawDetections("The run has no such watch.");
    return;
  }
  const total = watch ? watch.detection_count : report.last_sequence;
  const filter = { run: report.run, watch: watch?.name, key: here.key, process: here.with, incident: here.incident };
  const subject = JSON.stringify([filter, edition, here.through]);
  if (running?.subject === subject) {
    return;
  }
  markOutdated(shown.subject !== subject);
  const mine = { subject };
  running = mine;
  // Rows must not move under a pointer that is about to click one.
  const isStill = () => shown.subject === subject && shown.hasRows && isHeld("found");
  const top = Math.min(total, isStill() ? shown.top : (here.through ?? total));
  await search(
    filter,
    edition,
    top,
    () => mine === running,
    (found) => {
      if (!isStill() || top <= shown.top) {
        shown = { subject, top, hasRows: found.matches.length > 0 };
        markOutdated(false);
        show(found, total, here);
      }
    },
  ).finally(() => {
    running = mine === running ? undefined : running;
  });
}

const markOutdated = (is) => document.getElementById("found").setAttribute("aria-busy", is);

export function withdrawDetections(why) {
  shown = {};
  running = undefined;
  markOutdated(false);
  update("paging");
  update("found", html("p", { class: "empty" }, why));
}

function showWatchChoice(report, here) {
  const names = report.watches.map((watch) => watch.name);
  const all = here.watch === undefined || names.includes(here.watch) ? names : [...names, here.watch];
  const choice = document.getElementById("filter-watch");
  update(
    choice.id,
    html("option", { value: "" }, "any watch"),
    all.map((name) => html("option", { value: name }, name)),
  );
  if (choice.value !== (here.watch ?? "")) {
    choice.value = here.watch ?? "";
  }
}

function show({ matches, top, rest, incident }, total, here) {
  const isFiltered = [here.key, here.with, here.incident].some((each) => each !== undefined);
  const isSearching = matches.length < PAGE && rest > 0;
  const range = `${number(rest + 1)}–${number(top)} of ${number(total)}`;
  const turn = (text, isPossible, through) =>
    html("a", { class: "button", href: isPossible && linkWith({ through }) }, text);
  update(
    "paging",
    total > 0 && [
      html(
        "span",
        { class: "muted" },
        here.through === undefined && top < total && "held while you point · ",
        isFiltered ? `${count(matches.length, "fits", "fit")} in ${range}` : range,
      ),
      turn("Newest", here.through !== undefined, undefined),
      !isFiltered && turn("Newer", here.through < total, top + PAGE),
      turn("Older", rest > 0 && !isSearching, rest),
      !isFiltered && turn("Oldest", rest > 0, PAGE),
    ],
  );
  const none = here.watch === undefined ? "Nothing has been detected." : "This watch has no detection.";
  const nothing = total === 0 ? none : "No detection fits the filter.";
  update(
    "found",
    incident && html("p", { class: "muted" }, `Incident ${number(incident.first)}: ${incident.summary}`),
    matches.length > 0
      ? table([["#", "watch", "where", "at"], ...matches.map((match) => row(match, here))])
      : html("p", { class: "empty" }, isSearching ? "Searching…" : nothing),
  );
}

function row({ headline, removed, key_variables }, here) {
  const { sequence, processes, width } = headline;
  const keys = Object.entries(headline.bindings)
    .filter(([name]) => (removed && !name.startsWith("@")) || key_variables.includes(name))
    .map(([name, value]) => `$${name} = ${value === value.trim() ? value : JSON.stringify(value)}`);
  const mark = removed ? "removed" : headline.known && "known";
  const others = width > processes.length ? ` and ${number(width - processes.length)} more` : "";
  return [
    html(
      "a",
      {
        class: "whole-row",
        href: linkWith({ detection: sequence, process: [], view: undefined }),
        "aria-current": sequence === here.detection,
      },
      number(sequence),
    ),
    mark ? html("span", {}, headline.watch, " ", badge("quiet", mark)) : headline.watch,
    html(
      "div",
      { class: "where" },
      keys.length > 0 && html("code", {}, `${keys.join(", ")} `),
      processes.map((process, i) => [i > 0 && ", ", html("bdi", {}, process)]),
      others,
    ),
    headline.micros === undefined ? "" : time(headline.micros),
  ];
}
