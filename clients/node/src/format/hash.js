// The hash of docs/formats.md, for checks and file names. It catches accidents, not forgery.

/** @param {bigint} word */
function mix(word) {
  const once = BigInt.asUintN(64, (word ^ (word >> 33n)) * 0xff51afd7ed558ccdn);
  const twice = BigInt.asUintN(64, (once ^ (once >> 33n)) * 0xc4ceb9fe1a85ec53n);
  return twice ^ (twice >> 33n);
}

/**
 * @param {bigint} seed
 * @param {Uint8Array} bytes
 */
function hash(seed, bytes) {
  const words = new BigUint64Array((bytes.length >> 3) + 1);
  new Uint8Array(words.buffer).set(bytes);
  return words.reduce((sum, word) => mix(sum ^ word), BigInt.asUintN(64, seed + BigInt(bytes.length)));
}

/**
 * The number that stands for a name in the spool.
 * @param {string} name
 */
function hashName(name) {
  return hash(0n, Buffer.from(name));
}

/**
 * @param {bigint | number} number
 * @param {number} digits
 */
function hex(number, digits) {
  return number.toString(16).padStart(digits, "0");
}

module.exports = { mix, hash, hashName, hex };
