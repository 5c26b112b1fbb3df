// Stamps the messages of fetch, and of any other use of undici. Each hop of a redirect is a request of its own.

const { subscribe } = require("node:diagnostics_channel");
const http2 = require("node:http2");
const { UNREADABLE_STAMP } = require("../history/recorder");
const messages = require("./messages");

const { BODY_HEADER, COVERED, OWN_HEADERS, STAMP_HEADER } = messages;
const { acceptResponse, bodyHeader, headersIn, restamped, stampHeaders } = messages;

/**
 * @typedef {{method: string, headers: string[] | string, body: unknown, onData?: (piece: Buffer) => boolean}} Exchange
 * @typedef {{request: Exchange, response: {headers: Buffer[] | object, statusCode: number}}} Progress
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

  stampStreamsAsTheyOpen(probe);
  // Over HTTP/2, only this header tells the session that a request is undici's, and what its body is.
  on("request:create", ({ request }) => {
    const { headers, body } = request;
    if (Array.isArray(headers)) {
      const kept = headers.filter((_, at) => !OWN_HEADERS.includes(headers[at - (at % 2)].toLowerCase()));
      request.headers = kept.concat(bodyHeader(body === null || Buffer.isBuffer(body)));
    }
  });
  on("client:sendHeaders", ({ request, headers, socket }) => {
    if (headers.startsWith(`${request.method} `)) {
      stampAsItLeaves(probe, socket, headers);
    }
  });
  on("request:headers", ({ request, response }) => {
    const { headers, statusCode } = response;
    const raw = Array.isArray(headers) ? headers : Object.entries(headers).flat();
    if (statusCode >= 200 && acceptResponse(probe(), headersIn(raw))) {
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

/** @param {ProbeSource} probe */
function stampStreamsAsTheyOpen(probe) {
  const { connect } = http2;
  /** @param {unknown[]} given */
  const connectAndStamp = (...given) => {
    /** @type {http2.ClientHttp2Session} */
    const session = Reflect.apply(connect, http2, given);
    const { request } = session;
    let openStreams = 0;
    session.request = (given, options) => {
      const headers = /** @type {http2.OutgoingHttpHeaders | undefined} */ (given);
      const waits = openStreams >= (session.remoteSettings?.maxConcurrentStreams ?? Infinity);
      const stream = request.call(session, headers?.[BODY_HEADER] ? stamped(headers, probe, waits) : given, options);
      openStreams++;
      return stream.once("close", () => openStreams--);
    };
    return session;
  };
  http2.connect = Object.defineProperties(connectAndStamp, Object.getOwnPropertyDescriptors(connect));
}

/**
 * @param {http2.OutgoingHttpHeaders} headers
 * @param {ProbeSource} probe
 * @param {boolean} waits until another stream has ended, with its headers already fixed
 */
function stamped(headers, probe, waits) {
  const added = waits
    ? [[STAMP_HEADER, UNREADABLE_STAMP.toString("base64url")]]
    : stampHeaders(probe(), headers[BODY_HEADER] === COVERED);
  return { ...headers, ...Object.fromEntries(added) };
}

/**
 * A refused or closed connection is a signal from the server. A timeout or a cancellation is not.
 * @param {NodeJS.ErrnoException | undefined} error or whatever the program gave as its reason to cancel
 */
function isTheServersDoing(error) {
  return error?.name === "HTTPParserError" || (typeof error?.code === "string" && !/ABORT|TIMEOUT/.test(error.code));
}

module.exports = { stampFetch };
