// Stamps the messages of node:http and node:https, at both ends.

const { subscribe } = require("node:diagnostics_channel");
const http = require("node:http");
const { OWN_HEADERS, acceptRequest, acceptResponse, headersIn, stampHeaders } = require("./messages");

const OWN_FIELDS = new RegExp(`^(?:${OWN_HEADERS.join("|")}):.*\r\n`, "gim");

/**
 * `_header` has the head from `writeHead` on, and the first `_send` lets it leave.
 * @typedef {{_header: string | null, _headerSent: boolean, _send(data: string | Uint8Array, encoding?: BufferEncoding): boolean}} Internals
 * @typedef {http.OutgoingMessage & Internals} Outgoing
 * @typedef {() => import("../../index").Probe} ProbeSource
 */

/** @param {ProbeSource} probe */
function stampNodeHttp(probe) {
  stampAsHeadsLeave(probe);
  acceptRequests(probe);
  acceptResponses(probe);
}

/**
 * A program may change a flag between `writeHead` and `end`, and no public hook comes after that.
 * @param {ProbeSource} probe
 */
function stampAsHeadsLeave(probe) {
  const prototype = /** @type {Outgoing} */ (http.OutgoingMessage.prototype);
  const { end, _send } = prototype;
  /** @type {Outgoing | null} */
  let ending = null;

  prototype.end = function (/** @type {unknown[]} */ ...given) {
    const outer = ending;
    ending = this;
    try {
      return Reflect.apply(end, this, given);
    } finally {
      ending = outer;
    }
  };

  prototype._send = function (...given) {
    stampHead(probe, this, ending === this, given[0], given[1]);
    return Reflect.apply(_send, this, given);
  };
}

/**
 * @param {ProbeSource} probe
 * @param {Outgoing} message
 * @param {boolean} isEnding
 * @param {string | Uint8Array} data which is about to be sent
 * @param {BufferEncoding | undefined} encoding
 */
function stampHead(probe, message, isEnding, data, encoding) {
  const head = message._header;
  if (message._headerSent || !head) {
    return;
  }
  const declaredLength = () => Number(/\r\ncontent-length:\s*(\d+)/i.exec(head)?.[1]);
  const coversBody = isEnding || (!message.chunkedEncoding && declaredLength() === Buffer.byteLength(data, encoding));
  const added = stampHeaders(probe(), coversBody).map(([name, value]) => `${name}: ${value}\r\n`);
  message._header = `${head.slice(0, -2).replace(OWN_FIELDS, "")}${added.join("")}\r\n`;
}

/** @param {ProbeSource} probe */
function acceptRequests(probe) {
  subscribe("http.server.request.start", (message) => {
    const { request, response } = /** @type {{request: http.IncomingMessage, response: http.ServerResponse}} */ (
      message
    );
    const header = headersIn(request.rawHeaders);
    const { isStamped, isPartial } = acceptRequest(probe(), header);
    if (isPartial && (header("transfer-encoding") !== undefined || Number(header("content-length")) > 0)) {
      doubtEachPiece(probe, request);
    }
    if (isStamped) {
      // These come before the handler's own listeners.
      const doubtIfClientLeft = () => response.writableFinished || probe().acceptLost();
      request.on("aborted", doubtIfClientLeft);
      response.on("close", doubtIfClientLeft);
    }
  });
}

/** @param {ProbeSource} probe */
function acceptResponses(probe) {
  const { prototype } = http.ClientRequest;
  const { destroy, emit } = prototype;
  /** A refused or closed connection is a signal from the server. A timeout or a cancellation is not. */
  const givenUp = new WeakSet();

  prototype.destroy = function (...given) {
    givenUp.add(this);
    return Reflect.apply(destroy, this, given);
  };

  prototype.emit = function (/** @type {string | symbol} */ event, /** @type {unknown[]} */ ...given) {
    if (event === "response" || event === "upgrade" || event === "connect") {
      const response = /** @type {http.IncomingMessage} */ (given[0]);
      if (acceptResponse(probe(), headersIn(response.rawHeaders))) {
        doubtEachPiece(probe, response);
      }
      response.on("aborted", () => response.complete || givenUp.has(this) || probe().acceptLost());
    } else if (event === "error" && !givenUp.has(this)) {
      probe().acceptLost();
    }
    return Reflect.apply(emit, this, [event, ...given]);
  };
}

/**
 * The parser pushes each piece of a body, and then its end.
 * @param {ProbeSource} probe
 * @param {http.IncomingMessage} message
 */
function doubtEachPiece(probe, message) {
  const { push } = message;
  message.push = function (...given) {
    probe().acceptLost();
    return Reflect.apply(push, this, given);
  };
}

module.exports = { stampNodeHttp };
