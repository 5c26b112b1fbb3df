// Keeps the page up to date, and handles what the user does.

import { get, post } from "./api.js";
import { showCluster } from "./cluster.js";
import { showDetections } from "./detections.js";
import { update } from "./dom.js";
import { forgetExplanation, showExplanation } from "./explanation.js";
import { linkTo, place } from "./place.js";
import { GAPS_FETCHED, showRuns, showWatches } from "./watches.js";

const RUN_REFRESH_MS = 1000;
const STATUS_REFRESH_MS = 3000;

const troubles = new Map();
let status;
let latestRefresh = 0;

async function attempt(task, ...args) {
  try {
    await task(...args);
    troubles.delete(task);
  } catch (error) {
    troubles.set(task, error.message);
  }
  update("trouble", [...new Set(troubles.values())].join(" "));
}

async function refreshRun() {
  const refresh = ++latestRefresh;
  const isCurrent = () => refresh === latestRefresh;
  const here = place();
  const runs = await get("runs");
  if (!isCurrent()) {
    return;
  }
  showRuns(runs, here);
  const known = runs.some((run) => run.name === here.run);
  document.body.classList.toggle("has-run", known);
  if (here.run === undefined) {
    const first = runs.findLast((run) => !run.finished) ?? runs.at(-1);
    return first && location.replace(linkTo({ run: first.name }));
  }
  const report = await get("report", { run: here.run, limit: 0, gaps: GAPS_FETCHED });
  if (isCurrent()) {
    showWatches(report, status, here);
    showExplanation(report, here);
    await showDetections(report, here, isCurrent);
  }
}

async function refreshStatus() {
  status = await get("status");
  showCluster(status, place());
}

async function keepRefreshing(task, pauseMs) {
  if (!document.hidden) {
    await attempt(task);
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
    await post("rearm", { run: place().run, watch });
  }
  forgetExplanation();
  await attempt(refreshRun);
}

document.getElementById("add-watch").addEventListener("submit", addWatch);
document.addEventListener("click", (event) => {
  const button = event.target.closest("button[data-action]");
  if (button) {
    attempt(act, button.dataset);
  }
});
window.addEventListener("hashchange", () => attempt(refreshRun));
keepRefreshing(refreshRun, RUN_REFRESH_MS);
keepRefreshing(refreshStatus, STATUS_REFRESH_MS);
