// The bar that is always in view: which run this is, and whether the debugger is keeping up.

import { nodeHealth } from "./cluster.js";
import { advice, badge, html, update } from "./dom.js";
import { count } from "./units.js";

export function showHeader(concerns, { access, status, run, isSilent }) {
  const [worst] = concerns;
  const nodes = status?.nodes ?? [];
  document.querySelector("header").className = worst.level;
  document.title = [worst.level !== "good" && worst.title, run?.name, "Cutwatch"].filter(Boolean).join(" · ");
  update(
    "this-run",
    run && [html("bdi", {}, run.name), badge("quiet", run.finished ? "finished" : "live")],
    access?.read_only && badge("quiet", "read-only"),
  );
  update(
    "health",
    html("strong", {}, worst.title, concerns.length > 1 && ` (and ${concerns.length - 1} more below)`),
    html("span", {}, advice(worst.advice), isSilent && access && otherNodes(nodes, access)),
  );
  update(
    "pulse",
    nodes.map((node) => html("span", { class: `dot ${isSilent ? "unknown" : nodeHealth(node)}`, title: node.address })),
    isSilent || !status
      ? "nodes not known"
      : `${nodes.filter((node) => node.up).length} of ${count(nodes.length, "node")} up`,
  );
}

// Each node's port for viewers is taken to be as far from its own port as this node's is.
function otherNodes(nodes, access) {
  const portOf = (address) => Number(address.slice(address.lastIndexOf(":") + 1));
  const offset = access.read_only ? Number(location.port || 443) - portOf(access.node) : 0;
  const links = nodes
    .filter((node) => node.address !== access.node)
    .slice(0, 3)
    .map((node) => {
      const there = node.address.replace(/\d+$/, portOf(node.address) + offset);
      return [" ", html("a", { href: `${location.protocol}//${there}/${location.search}${location.hash}` }, there)];
    });
  return links.length > 0 ? [" Try", links] : " Restart it.";
}
