// The runs, and one run's watches with their verdicts.

import { advice, badge, html, steady, update } from "./dom.js";
import { awaitsRoster, NO_ROSTER } from "./health.js";
import { linkTo } from "./place.js";
import { bytes, count, date, number, time } from "./units.js";

// Each watch may have a gap for each of thousands of processes.
export const GAPS_FETCHED = 20;

const MAX_GAPS = 3;

// A verdict has the colour of what it means for the job, so an expected detection is not red.
const COLOURS = { passed: "never-held", incomplete: "incomplete", failed: "detected" };

export const removedDetections = (report) =>
  report.watches.reduce((rest, watch) => rest - watch.detection_count, report.last_sequence);

const stateOf = (run) => run.result ?? "live";

export function showRuns(runs, here) {
  const sought = document.getElementById("run-search").value.trim().normalize().toLowerCase();
  const fits = (run) =>
    [run.name, run.project ?? "", run.verdict ?? "", stateOf(run)].some((text) => text.toLowerCase().includes(sought));
  const row = (run) =>
    html(
      "a",
      { class: "row", href: linkTo({ run: run.name }), "aria-current": run.name === here.run },
      html(
        "div",
        { class: "line" },
        html("bdi", { class: "name" }, run.name),
        badge(COLOURS[run.result] ?? "live", stateOf(run)),
      ),
      html(
        "div",
        { class: "muted" },
        run.project !== undefined && `${run.project} · `,
        `${date(run.started_micros)} · ${count(run.detections - run.removed_detections, "detection")}`,
      ),
    );
  update(
    "runs",
    runs.length > 0
      ? steady("runs", runs.filter(fits).toReversed()).map(row)
      : html("p", { class: "empty" }, "No run yet. ", html("code", {}, "cutwatch start"), " starts one."),
  );
}

// While the debugger is blind to some of the run, no watch may pass for one that has not held.
export function showWatches(report, status, isBlind, here) {
  const checked = status?.runs.find((run) => run.name === report.run)?.watches ?? [];
  const urgency = (watch) => (watch.result === "failed" ? 2 : Math.sign(watch.detection_count));
  const urgentFirst = (a, b) => urgency(b) - urgency(a);
  const rows = steady("watches", report.watches.toSorted(urgentFirst)).map((watch) =>
    watchRow(
      report,
      watch,
      checked.find((each) => each.name === watch.name),
      isBlind,
      here,
    ),
  );
  update("watches", rows.length > 0 ? rows : html("p", { class: "empty" }, "No watch yet."));
}

const isUsualWhileLive = ({ reason }, watch) =>
  reason === "run not finished" || (reason === NO_ROSTER && !awaitsRoster(watch));

function watchRow(report, watch, progress, isBlind, here) {
  const chosen = watch.name === here.watch;
  const gaps = watch.gaps.filter((gap) => report.finished || !isUsualWhileLive(gap, watch));
  const atLeast = watch.gaps.length === GAPS_FETCHED ? "at least " : "";
  const facts = [
    (report.settled || watch.result === "failed") && watch.result !== watch.verdict && watch.result,
    watch.detection_count > 0 && count(watch.detection_count, "detection"),
    watch.known_count > 0 && `${number(watch.known_count)} known`,
    watch.expect !== undefined && `expected to be ${watch.expect}`,
    watch.since_micros !== undefined && `since ${time(watch.since_micros)}`,
    !report.settled &&
      (progress?.lag_bytes > 0 || (chosen && !isBlind && progress)) &&
      `lag ${bytes(progress.lag_bytes)}`,
    !chosen && gaps.length > 0 && atLeast + count(gaps.length, "gap"),
    chosen && !report.settled && progress?.waiting_for && `waits for ${progress.waiting_for}`,
  ];
  const isWatching = watch.verdict === "incomplete" && !report.finished && gaps.length === 0;
  return html(
    "div",
    { class: "row watch", "aria-current": chosen },
    html(
      "a",
      { href: linkTo({ run: report.run, watch: watch.name, key: here.key, with: here.with }) },
      html(
        "div",
        { class: "line" },
        html("bdi", { class: "name" }, watch.name),
        !isWatching
          ? badge(COLOURS[watch.result], watch.verdict)
          : isBlind
            ? badge("incomplete", "not known")
            : badge("quiet", "not so far"),
      ),
      html("code", { title: watch.condition }, watch.condition),
      html("div", { class: "muted facts" }, facts.filter(Boolean).join(" · ")),
    ),
    chosen &&
      gaps
        .slice(0, MAX_GAPS)
        .map((gap, i) =>
          html(
            "div",
            { class: "gap" },
            gap.process === "*" ? "" : `${gap.process}: `,
            gap.reason,
            gap.history !== undefined && ` (history ${gap.history})`,
            gap.advice !== gaps[i + 1]?.advice || i === MAX_GAPS - 1 ? html("p", {}, advice(gap.advice)) : "",
          ),
        ),
    chosen &&
      gaps.length > MAX_GAPS &&
      html("div", { class: "gap" }, `and ${atLeast}${count(gaps.length - MAX_GAPS, "more gap")}`),
    chosen &&
      !report.finished &&
      html(
        "button",
        {
          class: "changes",
          "data-action": "rearm",
          "data-watch": watch.name,
          title: "Check afresh, for intervals that have not ended by now. Earlier detections stay.",
        },
        "Re-arm from now",
      ),
  );
}
