// Judges whether what the page shows of a run can be relied on. It draws nothing.

import { bytes } from "./units.js";

// More than is on its way under the standard load.
const BACKLOG_BYTES = 8 << 20;
const NAMED = 3;

// The most pressing come first. "bad" and "late" mean that a match may have gone unseen so far.
const LEVELS = ["bad", "late", "failed", "warn", "unknown", "good"];

const concern = (level, title, advice) => ({ level, title, advice });

const names = (all) => all.slice(0, NAMED).join(", ") + (all.length > NAMED ? ` and ${all.length - NAMED} more` : "");

export const NO_ROSTER = "roster not known";

// ALL and AT MOST are decided only once the roster is known, even while they hold of the processes so far.
export const awaitsRoster = ({ condition, gaps }) =>
  /(^|[\s"])(all(\s+[^\s@[]|")|at\s+most\s+\d)/i.test(condition.replace(/"(\\.|[^"\\])*"/g, '""')) &&
  gaps.some((gap) => gap.reason === NO_ROSTER);

export const isBlind = ([worst]) => !["good", "warn", "failed"].includes(worst.level);

// Never empty. `status` is undefined unless it is fresh, and `run` and `report` if there is no run.
export function concernsOf({ silentSince, refusal, status, run, report }) {
  if (silentSince !== undefined) {
    const since = new Date(silentSince).toISOString().slice(11, 19);
    return [concern("bad", "This node does not answer", `What you see is from ${since}Z.`)];
  }
  const all = [
    refusal && concern("bad", "This node cannot show the run", refusal),
    status &&
      run &&
      report && [ofHosts(status, run), ofCheckers(status, report), ofGaps(report), ofRoster(status, report)],
    report && ofEnding(report),
    report?.settled && ofResult(report),
    status?.concerns.filter((each) => each.subject === "node"),
    !status || (run && !report)
      ? concern("unknown", "Asking the node", "")
      : concern(
          "good",
          !run ? "No run is shown" : report.settled ? "Verdicts are final: the run passed" : "Keeping up",
          "",
        ),
  ]
    .flat(Infinity)
    .filter(Boolean)
    .sort((a, b) => LEVELS.indexOf(a.level) - LEVELS.indexOf(b.level));
  return all.length > 1 ? all.filter((each) => each.level !== "good") : all;
}

function ofResult({ watches }) {
  const has = (result) => watches.some((watch) => watch.result === result);
  return has("failed")
    ? concern("failed", "Verdicts are final: the run failed", "")
    : has("incomplete") && concern("unknown", "Verdicts are final: the run is incomplete", "");
}

function ofEnding({ errors = [], cut_short }) {
  return [
    errors.map(({ message }) => concern("bad", `Error: ${message}`, "")),
    cut_short && concern("warn", "The run was cut short", "Its verdicts cover only a part of the program."),
  ];
}

function ofHosts({ hosts }, run) {
  const awaited = new Set(run.awaited_hosts);
  const connected = hosts.filter((host) => host.connected && awaited.has(host.name));
  // A shipper does not say which run its problem concerns, so it may be this one.
  const failing = hosts.filter(
    (host) => host.problem && host.project === run.project && (awaited.has(host.name) || !run.finished),
  );
  const present = new Set([...connected, ...failing].map((host) => host.name));
  const away = run.awaited_hosts.filter((name) => !present.has(name));
  const slow = connected.filter((host) => host.spool_bytes > BACKLOG_BYTES);
  return [
    away.length > 0 &&
      concern(
        "bad",
        `No shipper on ${names(away)}`,
        "Nothing from there is being checked. If its shipper still runs, it is paused or cut off. " +
          "Otherwise start `cutwatch ship` there.",
      ),
    failing.length > 0 &&
      concern(
        "bad",
        `Shipping fails on ${names(failing.map((host) => host.name))}`,
        `Some history from there may go unchecked. ${failing[0].name}: ${failing[0].problem}`,
      ),
    !run.finished &&
      awaited.size === 0 &&
      concern("bad", "No shipper feeds this run", "Start `cutwatch ship` on each host of the application."),
    slow.length > 0 &&
      concern(
        "late",
        `Shipping is behind on ${names(slow.map((host) => host.name))}`,
        `${bytes(slow.reduce((sum, host) => sum + host.spool_bytes, 0))} waits in spools, so detections ` +
          "come late. Look at the shippers' CPU and network, and the nodes' disks.",
      ),
  ];
}

function ofCheckers({ nodes, runs }, report) {
  if (report.settled) {
    return [];
  }
  const checked = runs.find((run) => run.name === report.run);
  if (!checked) {
    return !report.finished && concern("unknown", "Asking the node", "");
  }
  const unchecked = checked.watches.filter((watch) => watch.waiting_for.startsWith("a checker"));
  const jobs = nodes.flatMap((node) => node.jobs).filter((job) => job.run === report.run);
  const isBehind = jobs.some(({ part }) => jobs.every((job) => job.part !== part || job.behind));
  const lag = Math.max(0, ...checked.watches.map((watch) => watch.lag_bytes));
  return [
    (isBehind || !!checked.behind) &&
      concern(
        "late",
        `Checking is behind${lag > 0 ? ` by ${bytes(lag)}` : ""}`,
        `Detections come late, and none is dropped. ${checked.behind?.advice ?? ""}`,
      ),
    unchecked.length > 0 &&
      concern(
        "late",
        `No checker yet for ${names(unchecked.map((watch) => watch.name))}`,
        "One should start within seconds. If not, look at the nodes' logs.",
      ),
  ];
}

function ofGaps({ watches, settled }) {
  const gap = watches.flatMap((watch) => watch.gaps).find((each) => each.lost || settled);
  return gap && concern("warn", `There is a gap: ${gap.reason}`, gap.advice);
}

function ofRoster({ runs }, report) {
  const undecided = report.watches.filter(awaitsRoster).map((watch) => watch.name);
  const live = runs.find((run) => run.name === report.run);
  const strangers = [...new Set([report.off_roster, live?.off_roster].flat().filter(Boolean))];
  return [
    undecided.length > 0 &&
      concern(
        "warn",
        `${names(undecided)} cannot be decided without the roster`,
        "It may hold already. `cutwatch start` or `cutwatch finish` takes the roster.",
      ),
    strangers.length > 0 &&
      concern(
        "warn",
        `Not on the roster: ${names(strangers)}`,
        "ALL leaves such a process out. Check its name, and the roster.",
      ),
  ];
}
