const { hash, mix } = require("./hash");

const STAMP_BYTES = 16;
/** The one byte that is sent when the true stamp cannot be. */
const UNREADABLE = 0xff;

const CHECK_BYTES = 4;
const TAGGED = 2 ** 47;
const TAGGED_SEED = 3n;
const SIZE_UNIT = 2 ** 45;
const VECTOR_WITH_KEY = 5;
const VECTOR_TAINTED = 0x80;

// One stamp at a time is made or read here, so that no call allocates for it.
const scratch = Buffer.alloc(STAMP_BYTES);
const scratchView = new DataView(scratch.buffer, scratch.byteOffset, STAMP_BYTES);

/**
 * A clock is twice a Lamport time, plus 1 if its process is tainted.
 * @typedef {{sender: number, clock: number} | "of another run" | "damaged"} Reading
 */

/** Makes and reads the direct stamps of one run. */
class StampCodec {
  #vectorKey;
  #directKey;
  /** For each size of clock: the least clock that does not fit, and the rest of the field. */
  #forms;

  /** @param {string} run in NFC */
  constructor(run) {
    this.#vectorKey = hash(1n, Buffer.from(run));
    this.#directKey = hash(2n, Buffer.from(run));
    const keyBits = Number(this.#directKey % BigInt(SIZE_UNIT));
    this.#forms = [13, 21, 29, 37].map((bits, size) => ({
      limit: 2 ** bits,
      tag: TAGGED + size * SIZE_UNIT + keyBits - (keyBits % 2 ** bits),
    }));
  }

  /**
   * The bytes last until the next call of any codec.
   * @param {number} sender
   * @param {number} clock
   */
  write(sender, clock) {
    const field = clock + (this.#forms.find((form) => clock < form.limit)?.tag ?? 0);
    scratch.writeUIntLE(sender, 0, 6);
    scratch.writeUIntLE(field, 6, 6);
    scratchView.setUint32(12, this.#checkOfScratch(field), true);
    return scratch;
  }

  /**
   * @param {Uint8Array} stamp
   * @returns {Reading}
   */
  read(stamp) {
    if (stamp.length !== STAMP_BYTES) {
      return this.#isVectorOfAnotherRun(Buffer.from(stamp)) ? "of another run" : "damaged";
    }
    scratch.set(stamp);
    const sender = scratch.readUIntLE(0, 6);
    const field = scratch.readUIntLE(6, 6);
    if (scratchView.getUint32(12, true) !== this.#checkOfScratch(field)) {
      return "damaged";
    }
    if (field < TAGGED) {
      return { sender, clock: field };
    }
    const form = this.#forms[Math.floor((field - TAGGED) / SIZE_UNIT)];
    const clock = field - form.tag;
    return clock >= 0 && clock < form.limit ? { sender, clock } : "of another run";
  }

  /**
   * This is `hash` of the first twelve bytes.
   * @param {number} field
   */
  #checkOfScratch(field) {
    const start = BigInt.asUintN(64, (field < TAGGED ? this.#directKey : TAGGED_SEED) + 12n);
    return Number(mix(mix(start ^ scratchView.getBigUint64(0, true)) ^ BigInt(scratchView.getUint32(8, true))) >> 32n);
  }

  /** @param {Buffer} stamp */
  #isVectorOfAnotherRun(stamp) {
    const end = stamp.length - CHECK_BYTES;
    if (end < 9 || (stamp[0] & ~VECTOR_TAINTED) !== VECTOR_WITH_KEY) {
      return false;
    }
    const key = stamp.readBigUInt64LE(1);
    return key !== this.#vectorKey && stamp.readUInt32LE(end) === Number(hash(key, stamp.subarray(0, end)) >> 32n);
  }
}

module.exports = { StampCodec, UNREADABLE };
