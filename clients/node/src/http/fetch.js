// Stamps the messages of fetch, and of any other use of undici. Each hop of a redirect is a request of its own.

const { subscribe } = require("node:diagnostics_channel");
const { BODY_HEADER, OWN_HEADERS, acceptResponse, headersIn, stampHeaders } = require("./messages");

/** Says that only fetch can have declared the body's length, which it does if it has the whole body. It never leaves. */
const LENGTH_IS_FETCHS = "length-is-fetchs";

/**
 * @typedef {{headers: string[], body: unknown, contentLength: number | null, onData?: (piece: Buffer) => boolean}} Exchange
 * @typedef {{request: Exchange, response: {headers: Buffer[], statusCode: number}, error: NodeJS.ErrnoException}} Message
 */

/**
 * @param {string} step
 * @param {(message: Message) => void} listener
 */
function onRequest(step, listener) {
  subscribe(`undici:request:${step}`, (message) => listener(/** @type {Message} */ (message)));
}

/** @param {import("./node-http").ProbeSource} probe */
function stampFetch(probe) {
  const partial = new WeakSet();
  const doubtIfPartial = (/** @type {{request: Exchange}} */ { request }) =>
    partial.has(request) && probe().acceptLost();

  onRequest("create", ({ request }) => {
    const { headers, body, contentLength } = request;
    const isSettled = contentLength !== null && headersIn(headers)(BODY_HEADER) === LENGTH_IS_FETCHS;
    const stamp = stampHeaders(probe(), body === null || Buffer.isBuffer(body) || isSettled);
    const kept = headers.filter((_, at) => !OWN_HEADERS.includes(headers[at - (at % 2)].toLowerCase()));
    request.headers = kept.concat(...stamp);
  });
  onRequest("headers", ({ request, response }) => {
    if (response.statusCode >= 200 && acceptResponse(probe(), headersIn(response.headers))) {
      partial.add(request);
      // Before undici 7.11, no channel tells of a body's pieces.
      const { onData } = request;
      request.onData &&= (piece) => {
        probe().acceptLost();
        return Boolean(onData?.call(request, piece) ?? true);
      };
    }
  });
  onRequest("bodyChunkReceived", doubtIfPartial);
  onRequest("trailers", doubtIfPartial);
  onRequest("error", ({ error }) => isTheServersDoing(error) && probe().acceptLost());
  markSettledBodies();
}

/**
 * A refused or closed connection is a signal from the server. A timeout or a cancellation is not.
 * @param {NodeJS.ErrnoException | undefined} error or whatever the program gave as its reason to cancel
 */
function isTheServersDoing(error) {
  return error?.name === "HTTPParserError" || (typeof error?.code === "string" && !/ABORT|TIMEOUT/.test(error.code));
}

/** To undici, every body from fetch is a stream, and a program may declare the length of a real one. */
function markSettledBodies() {
  const original = globalThis.fetch;
  globalThis.fetch &&= function fetch(input, init) {
    try {
      const request = typeof input === "object" && "headers" in input ? input : undefined;
      if ((init?.body ?? request?.body ?? null) !== null && !(init instanceof Request)) {
        const headers = new Headers(init?.headers ?? request?.headers);
        if (!headers.has("content-length")) {
          headers.set(BODY_HEADER, LENGTH_IS_FETCHS);
          return original(input, { ...init, headers });
        }
      }
    } catch {
      // The arguments are bad, and fetch says so in its own way.
    }
    return original(input, init);
  };
}

module.exports = { stampFetch };
