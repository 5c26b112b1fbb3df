// Stamps the messages of fetch, and of any other use of undici. Each hop of a redirect is a request of its own.

const { subscribe } = require("node:diagnostics_channel");
const { OWN_HEADERS, acceptResponse, headersIn, restamped, stampHeaders } = require("./messages");

/**
 * @typedef {{method: string, headers: string[] | string, body: unknown, onData?: (piece: Buffer) => boolean}} Exchange
 * @typedef {{request: Exchange, response: {headers: Buffer[], statusCode: number}}} Progress
 * @typedef {import("node:net").Socket} Socket
 * @typedef {Progress & {error: NodeJS.ErrnoException, headers: string, socket: Socket}} Message
 * @typedef {import("./node-http").ProbeSource} ProbeSource
 */

/**
 * @param {string} step
 * @param {(message: Message) => void} listener
 */
function on(step, listener) {
  subscribe(`undici:${step}`, (message) => listener(/** @type {Message} */ (message)));
}

/** @param {ProbeSource} probe */
function stampFetch(probe) {
  const partial = new WeakSet();
  /** @param {Message} message */
  const doubtIfPartial = ({ request }) => partial.has(request) && probe().acceptLost();

  // This stamp stands only over HTTP/2, whose bytes cannot be changed as they leave.
  on("request:create", ({ request }) => {
    const { headers, body } = request;
    if (Array.isArray(headers)) {
      const kept = headers.filter((_, at) => !OWN_HEADERS.includes(headers[at - (at % 2)].toLowerCase()));
      request.headers = kept.concat(...stampHeaders(probe(), body === null || Buffer.isBuffer(body)));
    }
  });
  on("client:sendHeaders", ({ request, headers, socket }) => {
    if (headers.startsWith(`${request.method} `)) {
      stampAsItLeaves(probe, socket, headers);
    }
  });
  on("request:headers", ({ request, response }) => {
    if (response.statusCode >= 200 && acceptResponse(probe(), headersIn(response.headers))) {
      partial.add(request);
      // Before undici 7.11, no channel tells of a body's pieces.
      const { onData } = request;
      request.onData &&= (piece) => {
        probe().acceptLost();
        return /** @type {boolean} */ (onData?.call(request, piece));
      };
    }
  });
  on("request:bodyChunkReceived", doubtIfPartial);
  on("request:trailers", doubtIfPartial);
  on("request:error", ({ error }) => isTheServersDoing(error) && probe().acceptLost());
}

/**
 * A request may have waited for its connection, and to undici every body from fetch is a stream. So
 * only the socket shows when the head leaves, and whether the whole body goes with it. Undici writes
 * the head and the body's first piece one after the other.
 * @param {ProbeSource} probe
 * @param {Socket} socket
 * @param {string} fields the head, but for the body's length and the empty line
 */
function stampAsItLeaves(probe, socket, fields) {
  const { write } = socket;
  /** @param {(data: string | Uint8Array, ...more: unknown[]) => boolean} instead */
  const atNextWrite = (instead) => {
    socket.write = (/** @type {[string | Uint8Array, ...unknown[]]} */ ...given) => {
      socket.write = write;
      return instead(...given);
    };
  };
  const send = (/** @type {unknown[]} */ ...given) => Reflect.apply(write, socket, given);

  atNextWrite((head, ...more) => {
    if (typeof head !== "string" || !head.startsWith(fields)) {
      return send(head, ...more);
    }
    const rest = head.slice(fields.length);
    const sendHead = (/** @type {boolean} */ coversBody) =>
      send(restamped(fields, probe(), coversBody) + rest, ...more);
    const length = Number(/^content-length: (\d+)/.exec(rest)?.[1] ?? 0);
    if (length === 0) {
      return sendHead(!rest.startsWith("transfer-encoding"));
    }
    atNextWrite((piece, ...others) => {
      sendHead(Buffer.byteLength(piece) === length);
      return send(piece, ...others);
    });
    return true;
  });
}

/**
 * A refused or closed connection is a signal from the server. A timeout or a cancellation is not.
 * @param {NodeJS.ErrnoException | undefined} error or whatever the program gave as its reason to cancel
 */
function isTheServersDoing(error) {
  return error?.name === "HTTPParserError" || (typeof error?.code === "string" && !/ABORT|TIMEOUT/.test(error.code));
}

module.exports = { stampFetch };
