const path = require("node:path");
const { warn } = require("../warn");
const { leaveArchive } = require("./archive");
const { codeOf, fs, withFile } = require("./files");
const { At, BLOCK_BYTES, FILE_BYTES, Image, SLOTS } = require("./image");
const { map } = require("./libc");
const { spill } = require("./overflow");

const GAP_BYTES = 16;
/** Ordinary records leave room for a GAP, and for the few that end or restart a history. */
const RESERVED_BYTES = 256;

// The header is in use even after the close, so the mapping lasts as long as anything can reach it.
const mappings = new FinalizationRegistry((/** @type {() => void} */ unmap) => unmap());

/** @typedef {import("../history/sink").Sink} Sink */

/**
 * A history's files as their writer sees them.
 * @implements {Sink}
 */
class SpoolSink {
  #limitBytes;
  #lostStampMark;
  /** The length, with what is not yet committed. */
  #end = 0;
  /** Ordinary records are known to fit up to this length. */
  #roomUntil = 0;
  /** Where in the image the next byte goes, unless it begins a block. */
  #next = 0;
  /** The bytes that were overdrawn. True keys that exceed the limit would else cause gap after gap. */
  #allowance = 0;
  #diskStalls = false;
  #closed = false;

  /**
   * @param {string} file
   * @param {import("./lock").WriterLock | null} lock
   * @param {number} limitBytes
   */
  constructor(file, lock, limitBytes) {
    const { bytes, unmap } = withFile(file, "r+", (descriptor) => map(descriptor, FILE_BYTES, true));
    mappings.register(bytes, unmap);
    this.image = new Image(bytes);
    this.unrecorded = new Uint8Array(bytes, At.UNRECORDED, 1);
    this.file = file;
    this.lock = lock;
    this.#limitBytes = limitBytes;
    this.#lostStampMark = path.join(path.dirname(file), "lost-stamp");
  }

  rewind() {
    this.#end = this.image.length();
    this.#next = this.image.offsetOf(Math.floor(this.#end / BLOCK_BYTES)) + (this.#end % BLOCK_BYTES);
    return this.image.state();
  }

  /**
   * @param {number} size
   * @param {boolean} overdrawing
   */
  hasRoom(size, overdrawing) {
    const end = this.#end + size;
    if (overdrawing) {
      this.#allowance += size;
      return this.#makeRoomUntil(end + GAP_BYTES);
    }
    if (end <= this.#roomUntil) {
      return true;
    }
    const limit = this.image.load(At.RELEASED) + this.#allowance + this.#limitBytes;
    if (end > limit || this.#diskStalls || !this.#makeRoomUntil(end + RESERVED_BYTES)) {
      this.#roomUntil = 0;
      return false;
    }
    this.#roomUntil = Math.min(limit, this.#endOfSlots() - RESERVED_BYTES);
    return true;
  }

  /** It waits for half the space, or a struggling shipper would cause a stream of short gaps. */
  hasRecovered() {
    this.#allowance = 0;
    this.#roomUntil = 0;
    const isWithinHalf = this.#end - this.image.load(At.RELEASED) <= this.#limitBytes / 2;
    return isWithinHalf && !this.#diskStalls && this.#makeRoomUntil(this.#end + (SLOTS / 2) * BLOCK_BYTES);
  }

  /** @param {boolean} stalls whether a store to the mapping could wait for the disk */
  setDiskStalls(stalls) {
    this.#diskStalls = stalls;
    this.#roomUntil = 0;
  }

  /** @param {import("../format/record").RecordBytes} record */
  append({ bytes, length }) {
    const into = this.image.bytes;
    for (let from = 0; from < length;) {
      const within = this.#end & (BLOCK_BYTES - 1);
      let next = within === 0 ? this.#startBlock() : this.#next;
      const count = Math.min(length - from, BLOCK_BYTES - within);
      for (const until = from + count; from < until;) {
        into[next++] = bytes[from++];
      }
      this.#next = next;
      this.#end += count;
    }
  }

  /** @param {import("../history/sink").State} state */
  commit(state) {
    this.image.commit(this.#end, state);
  }

  markTiming() {
    this.image.store(At.TIMING, this.#end + 1);
  }

  markEnding() {
    this.image.store(At.ENDING, 1);
  }

  markHeardLate() {
    this.image.store(At.HEARD_LATE, 1);
  }

  markUnrecorded() {
    this.image.store(At.UNRECORDED, 1);
    try {
      if (this.#closed) {
        leaveArchive(this.file);
      }
    } catch (error) {
      warn(`cannot record that a flag changed after its probe closed: ${codeOf(error)}`);
    }
  }

  wasStampLost() {
    return fs.existsSync(this.#lostStampMark);
  }

  close() {
    this.#closed = true;
    this.lock?.close();
  }

  #endOfSlots() {
    return (this.image.firstKeptBlock() + SLOTS) * BLOCK_BYTES;
  }

  /** @param {number} end */
  #makeRoomUntil(end) {
    if (end > this.#endOfSlots()) {
      spill(this.image, this.file);
    }
    return end <= this.#endOfSlots();
  }

  /** It takes the lowest free slot, so a probe whose shipper keeps up goes round a few pages. */
  #startBlock() {
    const block = this.#end / BLOCK_BYTES;
    let free = -1;
    for (let kept = this.image.firstKeptBlock(); kept < block; kept++) {
      free &= ~(1 << this.image.slotOf(kept));
    }
    this.image.bytes[At.SLOT_TABLE + (block % SLOTS)] = 31 - Math.clz32(free & -free);
    return this.image.offsetOf(block);
  }
}

module.exports = { SpoolSink };
