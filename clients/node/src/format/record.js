const { MAX_KEY_BYTES, MAX_TEXT_BYTES } = require("./text");

const LARGE_NUMBER = /^[1-9]\d{15,17}$/;

/** The bytes of the record that is being written. */
class RecordBytes {
  bytes = Buffer.alloc(MAX_TEXT_BYTES + MAX_KEY_BYTES + 128);
  length = 0;

  clear() {
    this.length = 0;
    return this;
  }

  /** @param {number} number below 2^53 */
  varint(number) {
    let rest = number;
    for (; rest >= 0x80; rest = Math.floor(rest / 0x80)) {
      this.bytes[this.length++] = rest | 0x80;
    }
    this.bytes[this.length++] = rest;
    return this;
  }

  /** @param {bigint} number */
  #wideVarint(number) {
    let rest = number;
    for (; rest >= 0x80n; rest >>= 7n) {
      this.bytes[this.length++] = Number(rest & 0x7fn) | 0x80;
    }
    return this.varint(Number(rest));
  }

  /** @param {number | bigint} number of 64 bits */
  signed(number) {
    if (typeof number === "number" && Math.abs(number) < 2 ** 52) {
      return this.varint(number < 0 ? -2 * number - 1 : 2 * number);
    }
    const wide = BigInt(number);
    return this.#wideVarint(BigInt.asUintN(64, (wide << 1n) ^ (wide >> 63n)));
  }

  /**
   * @param {number} type
   * @param {number} argument
   */
  head(type, argument) {
    return this.varint(argument * 32 + type * 2 + 1);
  }

  /** @param {number} id */
  id(id) {
    this.length = this.bytes.writeUIntLE(id, this.length, 6);
    return this;
  }

  /** @param {string} storable */
  text(storable) {
    return this.varint(Buffer.byteLength(storable)).#utf8(storable);
  }

  /** @param {import("./text").StoredKey} key */
  key(key) {
    if (typeof key !== "string") {
      return key === null ? this : this.varint(2 * key);
    }
    if (LARGE_NUMBER.test(key)) {
      return this.#wideVarint(2n * BigInt(key));
    }
    return this.varint(2 * Buffer.byteLength(key) + 1).#utf8(key);
  }

  /** @param {string} text */
  #utf8(text) {
    this.length += this.bytes.write(text, this.length);
    return this;
  }
}

module.exports = { RecordBytes };
