// Stamps the messages of node:http and node:https, at both ends.

const { subscribe } = require("node:diagnostics_channel");
const { errorMonitor } = require("node:events");
const http = require("node:http");
const { acceptRequest, acceptResponse, headersIn, restamped } = require("./messages");

/**
 * `_header` has the head from `writeHead` on, and the first `_send` lets it go. With no socket yet, it
 * waits in `outputData` for `_flushOutput`.
 * @typedef {object} Internals
 * @property {string | null} _header
 * @property {boolean} _headerSent
 * @property {{data: unknown}[]} outputData
 * @property {(data: string | Uint8Array, encoding?: BufferEncoding) => boolean} _send
 * @property {(socket: unknown) => boolean} _flushOutput
 */

/**
 * @typedef {http.OutgoingMessage & Internals} Outgoing
 * @typedef {() => import("../../index").Probe} ProbeSource
 */

/** Marks a message whose first `_send` had its whole body. */
const wholeAtOnce = new WeakSet();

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
  const { end, _flushOutput, _send } = prototype;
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

  prototype._flushOutput = function (...given) {
    restampWaitingHead(probe, this);
    return Reflect.apply(_flushOutput, this, given);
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
  if (isEnding || (!message.chunkedEncoding && declaredLength() === Buffer.byteLength(data, encoding))) {
    wholeAtOnce.add(message);
  }
  message._header = `${restamped(head.slice(0, -2), probe(), wholeAtOnce.has(message))}\r\n`;
}

/**
 * One that has waited for a connection follows the reply that freed it.
 * @param {ProbeSource} probe
 * @param {Outgoing} message
 */
function restampWaitingHead(probe, message) {
  const head = message._header;
  const waiting = head && message.outputData.find(({ data }) => typeof data === "string" && data.startsWith(head));
  if (waiting) {
    const coversBody = wholeAtOnce.has(message) || message.writableEnded;
    waiting.data = `${restamped(head.slice(0, -2), probe(), coversBody)}\r\n${String(waiting.data).slice(head.length)}`;
  }
}

/** @param {ProbeSource} probe */
function acceptRequests(probe) {
  /** @type {WeakMap<import("node:net").Socket, http.ServerResponse>} */
  const latestResponses = new WeakMap();
  subscribe("http.server.request.start", (message) => {
    const { request, response } = /** @type {{request: http.IncomingMessage, response: http.ServerResponse}} */ (
      message
    );
    const header = headersIn(request.rawHeaders);
    const { isStamped, isPartial } = acceptRequest(probe(), header);
    if (isPartial && (header("transfer-encoding") !== undefined || Number(header("content-length")) > 0)) {
      doubtEachPiece(probe, request);
    }
    const { socket } = request;
    if (isStamped && !latestResponses.has(socket)) {
      // These come before all else that can tell the handler of its client's leaving.
      const doubtIfUnanswered = () => latestResponses.get(socket)?.writableFinished || probe().acceptLost();
      for (const event of ["end", errorMonitor, "close"]) {
        socket.prependListener(/** @type {string} */ (event), doubtIfUnanswered);
      }
    }
    if (isStamped) {
      latestResponses.set(socket, response);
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
