// Finds the detections for one page of the list, in steps that the node keeps short.

import { get } from "./api.js";

export const PAGE = 10;

// Within an edition detections never change, so nothing is searched twice. The places from
// `rest` (exclusive) to `top` are done, and `matches` has the newest of them that fit.
let known = {};

// Calls `show` after each step, and gives up once `isCurrent` fails.
export async function search(filter, edition, top, isCurrent, show) {
  const key = JSON.stringify([filter, edition]);
  if (known.key !== key || top < known.top) {
    known = { key, top, rest: top, matches: [] };
  }
  const step = (after, through, limit) => get("search", { ...filter, after, through, limit });
  if (top > known.top) {
    const before = known;
    const newer = await step(before.top, top, PAGE);
    if (!isCurrent()) {
      return;
    }
    const joins = newer.rest === before.top;
    const matches = [...newer.matches, ...(joins ? before.matches : [])];
    const rest = matches.length > PAGE ? matches[PAGE - 1].place - 1 : (joins ? before : newer).rest;
    known = { key, top, rest, incident: newer.incident, matches: matches.slice(0, PAGE) };
  }
  while (known.matches.length < PAGE && known.rest > 0) {
    const before = known;
    const older = await step(0, before.rest, PAGE - before.matches.length);
    if (!isCurrent()) {
      return;
    }
    known = { ...before, rest: older.rest, incident: older.incident, matches: [...before.matches, ...older.matches] };
    show(known);
  }
  show(known);
}
