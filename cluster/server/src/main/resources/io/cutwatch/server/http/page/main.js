// Keeps the page up to date, and handles what the user does.

import { get, post, SilentError } from "./api.js";
import { showCluster } from "./cluster.js";
import { showDetections, withdrawDetections } from "./detections.js";
import { update } from "./dom.js";
import { forgetExplanation, showExplanation, withdrawExplanation } from "./explanation.js";
import { showHeader } from "./header.js";
import { concernsOf, isBlind } from "./health.js";
import { showIncidents, withdrawIncidents } from "./incidents.js";
import { linkTo, linkWith, place } from "./place.js";
import { GAPS_FETCHED, removedDetections, showRuns, showWatches } from "./watches.js";

const RUN_REFRESH_MS = 1000;
const STATUS_REFRESH_MS = 2000;

// A node that waits for paused peers still answers within this time. A paused node does not.
const SILENCE_MS = 5000;

// An older status, as after the tab was hidden, says nothing about now.
const STATUS_LIFE_MS = 10000;

// A second press within this time is taken for a slip.
const REPEAT_MS = 1000;

const known = { access: undefined, status: undefined, statusAt: 0, runs: [], report: undefined };
const failures = new Map();
const askedAt = new Map();
let answeredAt = Date.now();
let latestRefresh = 0;
let drawnPlace;
let rearming;
let shownRun;

async function attempt(task, ...args) {
  try {
    await task(...args);
    failures.delete(task);
  } catch (error) {
    failures.set(task, error);
  }
  showKnown();
}

// It also runs on a timer, since silence brings no answer to draw.
function showKnown() {
  const here = place();
  const now = Date.now();
  const run = known.runs.find((each) => each.name === here.run);
  const report = run && known.report?.run === run.name ? known.report : undefined;
  const errors = [...failures.values()];
  const isSilent =
    errors.some((error) => error instanceof SilentError) || [...askedAt.values()].some((at) => now - at > SILENCE_MS);
  const concerns = concernsOf({
    silentSince: isSilent ? answeredAt : undefined,
    refusal: errors[0]?.message,
    status: now - known.statusAt < STATUS_LIFE_MS ? known.status : undefined,
    run,
    report,
  });
  const isStale = isSilent || failures.has(refreshRun);
  if (isStale && drawnPlace !== undefined && drawnPlace !== location.hash) {
    drawnPlace = undefined;
    for (const withdraw of [withdrawExplanation, withdrawDetections, withdrawIncidents]) {
      withdraw("This node cannot show it now.");
    }
  }
  document.body.classList.toggle("stale", isStale);
  document.body.classList.toggle("has-run", report !== undefined);
  document.body.classList.toggle("may-change", known.access?.read_only === false);
  showHeader(concerns, { ...known, run, isSilent });
  showCluster(isSilent ? undefined : known.status, concerns, here);
  if (report) {
    showWatches(report, known.status, isBlind(concerns), here);
  }
}

async function refreshRun() {
  const refresh = ++latestRefresh;
  const here = place();
  const { hash } = location;
  const runs = await get("runs", { rosters: false });
  if (refresh !== latestRefresh) {
    return;
  }
  known.runs = runs;
  if (!runs.some((run) => run.name === here.run)) {
    failures.delete(showDetections);
    failures.delete(showIncidents);
  }
  showRuns(runs, here);
  if (here.run === undefined) {
    const first = runs.findLast((run) => !run.finished) ?? runs.at(-1);
    return first && location.replace(linkTo({ run: first.name }));
  }
  const report = await get("report", { run: here.run, limit: 0, gaps: GAPS_FETCHED });
  if (refresh === latestRefresh) {
    known.report = report;
    answeredAt = Date.now();
    showKnown();
    // A name may come to stand for another run, or for a watch that was removed and added again.
    const edition = [runs.find((run) => run.name === here.run)?.started_micros, removedDetections(report)];
    drawnPlace = hash;
    showExplanation(report, edition, here);
    attempt(showDetections, report, edition, here);
    attempt(showIncidents, report, edition, here);
  }
}

async function refreshStatus() {
  known.access ??= await get("access");
  known.status = await get("status");
  known.statusAt = Date.now();
}

async function keepRefreshing(task, pauseMs) {
  if (!document.hidden) {
    askedAt.set(task, Date.now());
    await attempt(task);
    askedAt.delete(task);
  }
  setTimeout(keepRefreshing, pauseMs, task, pauseMs);
}

async function addWatch(event) {
  event.preventDefault();
  const form = event.target;
  const { run } = place();
  const name = form.elements.watch.value.trim().normalize();
  const button = form.querySelector("button");
  button.disabled = true;
  try {
    await post("watches", { run }, [{ name, condition: form.elements.condition.value }]);
    form.reset();
    update("add-error");
    location.hash = linkTo({ run, watch: name });
  } catch (error) {
    update("add-error", error.message);
  }
  button.disabled = false;
}

async function act({ action, watch }) {
  if (action === "rearm") {
    if (rearming === watch) {
      return;
    }
    rearming = watch;
    const { run } = place();
    try {
      await post("rearm", { run, watch });
      update("add-error");
      location.hash = linkTo({ run, watch });
    } catch (error) {
      update("add-error", error.message);
    }
    setTimeout(() => {
      rearming = undefined;
    }, REPEAT_MS);
  }
  forgetExplanation();
  await attempt(refreshRun);
}

const filter = document.getElementById("filter");

function applyFilter(event) {
  event.preventDefault();
  const value = (name) => filter.elements[name].value.trim() || undefined;
  const chosen = { key: filter.elements.key.value || undefined, with: value("with"), through: undefined };
  // A search is of all detections, and not only of the incident that was last chosen.
  chosen.incident = undefined;
  location.hash =
    event.target.name === "watch" ? linkTo({ ...chosen, run: place().run, watch: value("watch") }) : linkWith(chosen);
}

function followAddress() {
  const here = place();
  if (here.run !== shownRun) {
    shownRun = here.run;
    update("add-error");
  }
  filter.elements.key.value = here.key ?? "";
  filter.elements.with.value = here.with ?? "";
  return attempt(refreshRun);
}

document.getElementById("add-watch").addEventListener("submit", addWatch);
document.getElementById("run-search").addEventListener("input", () => showRuns(known.runs, place()));
filter.addEventListener("change", applyFilter);
filter.addEventListener("submit", applyFilter);
document.addEventListener("click", (event) => {
  const button = event.target.closest("button[data-action]");
  if (button) {
    act({ ...button.dataset });
  }
});
document.getElementById("explanation").addEventListener("change", ({ target }) => {
  location.hash = linkWith({ detection: target.dataset.detection, process: [target.value] });
});
window.addEventListener("hashchange", followAddress);
followAddress();
keepRefreshing(refreshRun, RUN_REFRESH_MS);
keepRefreshing(refreshStatus, STATUS_REFRESH_MS);
setInterval(showKnown, RUN_REFRESH_MS);
