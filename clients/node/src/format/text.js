// Names, notes and keys as a history stores them.

const { isUtf8 } = require("node:buffer");
const { hex, mix } = require("./hash");
const { nfc } = require("./unicode13");

const MAX_TEXT_BYTES = 1024;
const MAX_KEY_BYTES = 4000;
const DIGEST_BYTES = 17;
const MAX_WATCHED_PARTS = 16;
const NOT_ASCII = /[\u0080-\uffff]/;
/** Twice a number of fifteen digits is still exact. */
const SMALL_NUMBER = /^(?:0|[1-9]\d{0,14})$/;

/**
 * Keys are equal if their stored texts are. Null stands in for the key of a flag that has none.
 * @typedef {number | string | null} StoredKey
 * @typedef {import("../../index").Key} Key
 */

/** @param {string} text */
function isPlain(text) {
  return text.length <= MAX_TEXT_BYTES && !NOT_ASCII.test(text);
}

/**
 * Gives the text in NFC. If that is too long or not valid Unicode, it is cut and ends in a digest.
 * @param {string} text
 */
function storable(text) {
  if (isPlain(text)) {
    return text;
  }
  const normal = nfc(text);
  if (normal.isWellFormed() && Buffer.byteLength(normal) <= MAX_TEXT_BYTES) {
    return normal;
  }
  const kept = Buffer.alloc(MAX_TEXT_BYTES - DIGEST_BYTES);
  const keptBytes = kept.write(normal.replace(/\p{Surrogate}/gu, "?"));
  let digest = 0n;
  for (let at = 0; at < normal.length; at++) {
    digest = mix(BigInt.asUintN(64, digest + BigInt(1 + normal.charCodeAt(at))));
  }
  return `${kept.toString("utf8", 0, keptBytes)}~${hex(digest, 16)}`;
}

/**
 * A byte that is not UTF-8 becomes a lone surrogate, so that different bytes stay different.
 * @param {Uint8Array} bytes
 */
function textOfBytes(bytes) {
  const buffer = Buffer.from(bytes);
  if (isUtf8(buffer)) {
    return buffer.toString();
  }
  let text = "";
  for (let at = 0; at < buffer.length;) {
    const size = [1, 2, 3, 4].find((count) => isUtf8(buffer.subarray(at, at + count)));
    text += size ? buffer.toString("utf8", at, at + size) : String.fromCharCode(0xdc00 + buffer[at]);
    at += size ?? 1;
  }
  return text;
}

/** @param {Key} key */
function textOfKey(key) {
  return ArrayBuffer.isView(key) ? textOfBytes(key) : String(key);
}

/** @param {Key[]} parts */
function keyOf(...parts) {
  const escaped = (/** @type {string} */ text) => text.replace(/%(?=25|2C)/g, "%25").replaceAll(",", "%2C");
  return parts.map(textOfKey).map(escaped).join(",");
}

/**
 * @param {Key} key
 * @param {() => void} onHiddenParts called if the parts are stored as one, though a watch could have taken them apart
 * @returns {StoredKey}
 */
function storedKey(key, onHiddenParts) {
  if (typeof key === "number" && Number.isInteger(key) && key >= 0 && key < 1e15) {
    return key;
  }
  const text = textOfKey(key);
  if (isPlain(text)) {
    return SMALL_NUMBER.test(text) ? Number(text) : text;
  }
  // Each part by itself, so that equal parts stay equal whatever stands beside them.
  const parts = text.split(",");
  const stored = parts.map(storable).join(",");
  if (Buffer.byteLength(stored) <= MAX_KEY_BYTES) {
    return stored;
  }
  if (parts.length <= MAX_WATCHED_PARTS) {
    onHiddenParts();
  }
  return storable(text).replaceAll(",", ";");
}

module.exports = { MAX_KEY_BYTES, MAX_TEXT_BYTES, keyOf, storable, storedKey, textOfBytes };
