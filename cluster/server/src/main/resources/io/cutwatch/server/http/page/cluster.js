// The health of the nodes and hosts, and the processes that lag most.

import { badge, html, table, update } from "./dom.js";
import { bytes, count, duration } from "./units.js";

const MAX_ROWS = 4;

const health = (node) =>
  !node.up ? "down" : node.problems.length > 0 || node.missing_copies > 0 ? "troubled" : "up";

export function showCluster({ nodes, hosts, runs }, here) {
  const processes = runs.find((run) => run.name === here.run && !run.finished)?.processes ?? [];
  update("pulse",
    nodes.map((node) => html("span", { class: `dot ${health(node)}`, title: node.address })),
    `${nodes.filter((node) => node.up).length} of ${count(nodes.length, "node")} up`);
  update("cluster",
    html("h2", {}, "Cluster"),
    table([["node", "", "disk", "free"], ...nodes.map(nodeRow)]),
    nodes.filter((node) => node.up).map(problems),
    worst(hosts, ["host", "hosts"], (host) => (host.connected ? host.spool_bytes : Number.MAX_VALUE),
      ["", "in its spool"],
      (host) => [
        host.connected ? badge("up", "connected") : badge("down", "away"),
        host.connected ? bytes(host.spool_bytes) : "",
      ]),
    worst(processes, ["process", "processes"], (process) => process.lag_millis ?? 0,
      ["last news", "confirmed"],
      (process) => [
        process.lag_millis === undefined ? "" : `${duration(process.lag_millis * 1000)} ago`,
        bytes(process.confirmed_bytes),
      ]));
}

function nodeRow(node) {
  const sizes = [node.disk_used_bytes + node.checker_disk_bytes, node.disk_free_bytes];
  return [
    node.address,
    badge(health(node), health(node) === "up" && node.leader ? "leader" : health(node)),
    ...sizes.map((size) => (node.up ? bytes(size) : "")),
  ];
}

function problems(node) {
  const lacks = node.missing_copies > 0 ? [`lacks ${count(node.missing_copies, "copy", "copies")}`] : [];
  return [...node.problems, ...lacks].map((problem) =>
    html("div", { class: "gap" }, `${node.address}: ${problem}`));
}

// There may be thousands, so only those that are furthest behind get a row.
function worst(all, [noun, plural], badness, headings, cells) {
  const rows = all.toSorted((a, b) => badness(b) - badness(a)).slice(0, MAX_ROWS);
  const title = all.length > MAX_ROWS ? `slowest of ${count(all.length, noun, plural)}` : noun;
  return all.length > 0
    && table([[title, ...headings], ...rows.map((each) => [each.name, ...cells(each)])]);
}
