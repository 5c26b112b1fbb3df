// The headers that all of Cutwatch's HTTP adapters share.

const { PARTIAL_MARK } = require("../probe");

const STAMP_HEADER = "cutwatch-stamp";
/** Says whether the stamp covers the body. Otherwise it tells a Java peer where on the board the body's stamps are. */
const BODY_HEADER = "cutwatch-body";
const [COVERED, NO_SERIES] = ["covered", "0"];
/** A Java client that may repeat a stamp names the server for which it took it. */
const TARGET_HEADER = "cutwatch-target";
/** A proxy copies these from the message that it received, so they are replaced. */
const OWN_HEADERS = [STAMP_HEADER, BODY_HEADER, TARGET_HEADER];
const OWN_FIELDS = new RegExp(`^(?:${OWN_HEADERS.join("|")}):.*\r\n`, "gim");
const STAMP_TAIL_LENGTH = 8;

/**
 * @typedef {import("../../index").Probe} Probe
 * @typedef {(name: string) => string | undefined} HeaderReader
 */

/**
 * @param {Probe} probe
 * @param {boolean} coversBody whether the whole body leaves with the headers
 */
function stampHeaders(probe, coversBody) {
  return [[STAMP_HEADER, probe.stampText() + (coversBody ? "" : PARTIAL_MARK)], bodyHeader(coversBody)];
}

/** @param {boolean} coversBody */
function bodyHeader(coversBody) {
  return [BODY_HEADER, coversBody ? COVERED : NO_SERIES];
}

/**
 * @param {string} fields the lines of an HTTP/1 head, without the empty one
 * @param {Probe} probe
 * @param {boolean} coversBody
 */
function restamped(fields, probe, coversBody) {
  const added = stampHeaders(probe, coversBody).map(([name, value]) => `${name}: ${value}\r\n`);
  return fields.replace(OWN_FIELDS, "") + added.join("");
}

/**
 * @param {(string | Buffer)[]} raw names and values in turn
 * @returns {HeaderReader}
 */
function headersIn(raw) {
  return (name) => {
    const at = raw.findIndex(
      (each, i) => i % 2 === 0 && each.length === name.length && `${each}`.toLowerCase() === name,
    );
    return at < 0 ? undefined : String(raw[at + 1]);
  };
}

/**
 * @param {Probe} probe
 * @param {HeaderReader} header
 * @returns {{isStamped: boolean, isPartial: boolean}} whether it had a stamp, and whether its body comes with none
 */
function acceptRequest(probe, header) {
  // A Java client repeats a stamp after a redirect or a challenge, without what that has told it.
  if (header(TARGET_HEADER) !== undefined) {
    probe.acceptLost();
  }
  const stamp = header(STAMP_HEADER) ?? "";
  const isMarked = acceptUnmarked(probe, stamp);
  // OpenTelemetry may have replaced the stamp, and its mark knows nothing of the body.
  const body = header(BODY_HEADER);
  return { isStamped: stamp !== "", isPartial: body === undefined ? isMarked : body !== COVERED };
}

/**
 * A server that has only the OpenTelemetry adapter is part of the run, and stamps no response. So
 * every response with no stamp is a doubt, and so is each piece of its body.
 * @param {Probe} probe
 * @param {HeaderReader} header
 * @returns {boolean} whether its body comes with no stamp
 */
function acceptResponse(probe, header) {
  const stamp = header(STAMP_HEADER) ?? "";
  const isMarked = acceptUnmarked(probe, stamp);
  // A servlet's flushed page is covered if it arrives with the length and the stamp that it was given.
  const isAsFlushed = () =>
    header(BODY_HEADER)?.endsWith(`;${header("content-length")};${stamp.slice(-STAMP_TAIL_LENGTH)}`);
  const isPartial = stamp === "" || (isMarked && !isAsFlushed());
  if (isPartial) {
    probe.acceptLost(); // A server may also send the headers long after it has fixed them.
  }
  return isPartial;
}

/**
 * @param {Probe} probe
 * @param {string} stamp
 * @returns {boolean} whether it was marked as partial
 */
function acceptUnmarked(probe, stamp) {
  const isMarked = stamp.endsWith(PARTIAL_MARK);
  probe.acceptText(isMarked ? stamp.slice(0, -1) : stamp);
  return isMarked;
}

module.exports = {
  BODY_HEADER,
  COVERED,
  OWN_HEADERS,
  STAMP_HEADER,
  acceptRequest,
  acceptResponse,
  bodyHeader,
  headersIn,
  restamped,
  stampHeaders,
};
