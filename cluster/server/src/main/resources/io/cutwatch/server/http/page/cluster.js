// The health of the nodes and hosts, and the processes that lag most.

import { advice, badge, html, table, update } from "./dom.js";
import { bytes, count, duration } from "./units.js";

const MAX_ROWS = 4;

export const nodeHealth = (node) =>
  !node.up ? "down" : node.problems.length > 0 || node.missing_copies > 0 ? "troubled" : "up";

// With no status, nothing is shown that may have ceased to be true.
export function showCluster(status, concerns, here) {
  update(
    "cluster",
    html("h2", {}, "Cluster"),
    concerns
      .filter((each) => each.advice !== "")
      .map((each) => html("div", { class: `gap ${each.level}` }, each.title, html("p", {}, advice(each.advice)))),
    status && tables(status, here),
  );
}

function tables({ nodes, hosts, runs }, here) {
  const processes = runs.find((run) => run.name === here.run && !run.finished)?.processes ?? [];
  return [
    table([["node", "", "disk", "free"], ...nodes.map(nodeRow)]),
    worst(
      hosts,
      ["host", "hosts"],
      (host) => (host.connected && !host.problem ? host.spool_bytes : Number.MAX_VALUE),
      ["", "in its spool"],
      (host) => [
        !host.connected ? badge("down", "away") : host.problem ? badge("down", "failing") : badge("up", "connected"),
        host.connected ? bytes(host.spool_bytes) : "",
      ],
    ),
    worst(
      processes,
      ["process", "processes"],
      (process) => process.lag_millis ?? 0,
      ["shipping lag", "confirmed"],
      (process) => [
        process.lag_millis === undefined ? "" : duration(process.lag_millis * 1000),
        bytes(process.confirmed_bytes),
      ],
    ),
  ];
}

function nodeRow(node) {
  const health = nodeHealth(node);
  const sizes = [node.disk_used_bytes + node.checker_disk_bytes, node.disk_free_bytes];
  return [
    node.address,
    badge(health, health === "up" && node.leader ? "leader" : health),
    ...sizes.map((size) => (node.up ? bytes(size) : "")),
  ];
}

// There may be thousands, so only those that are furthest behind get a row.
function worst(all, [noun, plural], badness, headings, cells) {
  const rows = all.toSorted((a, b) => badness(b) - badness(a)).slice(0, MAX_ROWS);
  const title = all.length > MAX_ROWS ? `slowest of ${count(all.length, noun, plural)}` : noun;
  return (
    all.length > 0 &&
    table([[title, ...headings], ...rows.map((each) => [html("bdi", { class: "where" }, each.name), ...cells(each)])])
  );
}
