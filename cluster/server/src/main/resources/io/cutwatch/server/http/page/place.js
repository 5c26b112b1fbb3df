// What the user is looking at. It lives in the address, so that it can be shared and gone back to.

import { query } from "./api.js";

export function place() {
  const values = new URLSearchParams(location.hash.slice(1));
  const number = (name) => (/^\d+$/.test(values.get(name)) ? Number(values.get(name)) : undefined);
  return {
    run: values.get("run") ?? undefined,
    watch: values.get("watch") ?? undefined,
    detection: number("detection"),
    process: values.getAll("process"),
    // "miss" or "first": which of the two a watch that has a detection shows.
    view: values.get("view") ?? undefined,
    // The list has only the detections with this key, and with this process.
    key: values.get("key") || undefined,
    with: values.get("with") || undefined,
    // It has only those of this incident.
    incident: number("incident"),
    // How many incidents are listed, if not a few.
    incidents: number("incidents"),
    // The list ends with this many-th detection. With none, it follows the newest.
    through: number("through"),
  };
}

export const linkTo = (values) => `#${query(values)}`;

export const linkWith = (changes) => linkTo({ ...place(), ...changes });
