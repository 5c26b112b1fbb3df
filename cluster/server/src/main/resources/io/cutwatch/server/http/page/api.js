// The node's HTTP API. A refusal is thrown as an Error with the node's own words.

const PATIENCE_MS = 15000;

// A list gives its name once for each value, and a missing value leaves its name out.
export function query(values) {
  const pairs = Object.entries(values).flatMap(([name, value]) => [value ?? []].flat().map((each) => [name, each]));
  return new URLSearchParams(pairs).toString();
}

export class SilentError extends Error {}

// With `?project=NAME` in its address, the page keeps to that project.
const project = new URLSearchParams(location.search).get("project");

// Not relative, since fetch refuses the password that the page's own address may hold.
export const address = (path, values = {}) =>
  `${location.origin}${location.pathname}api/${path}?${query({ ...values, project })}`;

async function send(path, values, options) {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const response = await fetch(address(path, values), { ...options, signal }).catch(() => {
    throw new SilentError("This node does not answer.");
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({}));
    throw new Error(problem.error ?? `HTTP ${response.status}`);
  }
  return response;
}

export const get = async (path, values) => (await send(path, values)).json();

export const post = (path, values, body) => send(path, values, { method: "POST", body: body && JSON.stringify(body) });
