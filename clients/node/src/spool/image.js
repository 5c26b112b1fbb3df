const { wallMicros } = require("./clock");

const MAGIC = "cutspool";
const VERSION = 4;
const FIRST_VERSION_WITH_CHECKSUMS = 3;
const DIRECT_KIND = 1;

const HEADER_BYTES = 4096;
const BLOCK_BYTES = 8192;
const SLOTS = 32;
const FILE_BYTES = HEADER_BYTES + SLOTS * BLOCK_BYTES;

/** The offsets of the header's fields. */
const At = {
  VERSION: 8,
  KIND: 12,
  ID: 16,
  CREATED: 24,
  ARCHIVABLE: 32,
  UNRECORDED: 40,
  ENDING: 48,
  FORKED: 56,
  COMMIT: 64,
  SPILLED: 72,
  TIMING: 80,
  HEARD_LATE: 88,
  UNBORN_AFTER: 96,
  ENDED_AS_DOUBLE: 104,
  FIRST_CHECKED: 112,
  FOUND_DEAD: 120,
  STATES: 128,
  RELEASED: 192,
  LAST_SEEN: 200,
  SEEN_IN_BOOT: 208,
  BOOTED: 216,
  CONTAINERS_BOOT: 224,
  LIFE_START: 232,
  SLOT_TABLE: 256,
  BOOT_ID: 512,
  PROCESS: 1024,
};

const STATE_BYTES = 32;
const [IN_GAP, TAINTED, ENDED] = [1, 2, 4];
const HALF = 2 ** 32;

/** A main file's mapping, or a copy of its header. */
class Image {
  #words;
  #halves;

  /** @param {ArrayBuffer} memory */
  constructor(memory) {
    this.bytes = Buffer.from(memory);
    this.#words = new BigInt64Array(memory);
    this.#halves = new Uint32Array(memory);
  }

  /**
   * @param {number} id
   * @param {string} process
   * @param {import("./boot").Boot} boot
   */
  static ofNewFile(id, process, boot) {
    const image = new Image(new ArrayBuffer(FILE_BYTES));
    image.bytes.write(MAGIC);
    image.bytes[At.VERSION] = VERSION;
    image.bytes[At.KIND] = DIRECT_KIND;
    image.store(At.ID, id);
    image.store(At.CREATED, Math.floor(wallMicros() / 1000));
    image.store(At.BOOTED, Math.floor(boot.startMicros / 1000));
    image.store(At.CONTAINERS_BOOT, Number(boot.isContainers));
    image.bytes.writeUInt32LE(image.bytes.write(boot.id, At.BOOT_ID + 4), At.BOOT_ID);
    image.bytes.writeUInt32LE(image.bytes.write(process, At.PROCESS + 4), At.PROCESS);
    return image;
  }

  /** @param {number} at */
  load(at) {
    return Number(Atomics.load(this.#words, at >> 3));
  }

  /**
   * In one piece, and in order with other loads and stores.
   * @param {number} at
   * @param {number} value
   */
  store(at, value) {
    if (this.#halves[(at >> 2) + 1] === Math.floor(value / HALF)) {
      Atomics.store(this.#halves, at >> 2, value >>> 0); // It needs no BigInt.
    } else {
      Atomics.store(this.#words, at >> 3, BigInt(value));
    }
  }

  /** @param {number} at */
  isSet(at) {
    return this.load(at) !== 0;
  }

  /** @param {number} at */
  text(at) {
    return this.bytes.toString("utf8", at + 4, at + 4 + this.bytes.readUInt32LE(at));
  }

  /** @param {string} process */
  canBeContinuedBy(process) {
    const version = this.bytes.readUInt32LE(At.VERSION);
    const isKnown = this.bytes.toString("latin1", 0, MAGIC.length) === MAGIC && version >= 1 && version <= VERSION;
    return isKnown && this.bytes.readUInt32LE(At.KIND) === DIRECT_KIND && this.text(At.PROCESS) === process;
  }

  length() {
    return Math.floor(this.load(At.COMMIT) / 2);
  }

  /** @returns {import("../history/sink").State} */
  state() {
    const at = At.STATES + STATE_BYTES * (this.load(At.COMMIT) % 2);
    const bits = this.#halves[(at + 24) >> 2];
    return {
      time: this.load(at),
      position: this.load(at + 8),
      wallMicros: this.load(at + 16),
      peers: this.#halves[(at + 28) >> 2],
      flags: bits >>> 3,
      inGap: (bits & IN_GAP) !== 0,
      tainted: (bits & TAINTED) !== 0,
      ended: (bits & ENDED) !== 0,
    };
  }

  /**
   * @param {number} length
   * @param {import("../history/sink").State} state
   */
  commit(length, state) {
    const spare = ~this.#halves[At.COMMIT >> 2] & 1;
    const at = At.STATES + STATE_BYTES * spare;
    const bits = (state.ended ? ENDED : 0) | (state.tainted ? TAINTED : 0) | (state.inGap ? IN_GAP : 0);
    this.#storeUnseen(at, state.time);
    this.#storeUnseen(at + 8, state.position);
    this.#storeUnseen(at + 16, state.wallMicros);
    this.#halves[(at + 24) >> 2] = (state.flags << 3) | bits;
    this.#halves[(at + 28) >> 2] = state.peers;
    this.store(At.COMMIT, 2 * length + spare);
  }

  /**
   * @param {number} at which nobody reads before the next commit
   * @param {number} value
   */
  #storeUnseen(at, value) {
    this.#halves[at >> 2] = value;
    this.#halves[(at >> 2) + 1] = value / HALF;
  }

  /** It leaves out a life that was never born, so the next restart inherits what that was to. */
  lastAliveMicros() {
    if (this.isSet(At.UNBORN_AFTER)) {
      return this.load(At.UNBORN_AFTER) - 1;
    }
    return Math.max(this.state().wallMicros, this.load(At.LAST_SEEN));
  }

  /** The latest that its process can have lived. It may have done so unseen until a sealer came. */
  deadByMicros() {
    const isOpen = this.length() > 0 && !this.state().ended;
    return Math.max(this.lastAliveMicros(), isOpen ? wallMicros() : this.load(At.FOUND_DEAD));
  }

  /** Whether nothing has happened to the history since a namesake ended it. */
  isEndedAsDouble() {
    const { ended, time } = this.state();
    const isUntouched = !this.isSet(At.UNRECORDED) && !this.isSet(At.HEARD_LATE);
    return ended && time > 0 && time === this.load(At.ENDED_AS_DOUBLE) && isUntouched;
  }

  firstKeptBlock() {
    return Math.floor(Math.max(this.load(At.RELEASED), this.load(At.SPILLED)) / BLOCK_BYTES);
  }

  /** @param {number} block */
  slotOf(block) {
    return this.bytes[At.SLOT_TABLE + (block % SLOTS)] % SLOTS;
  }

  /** @param {number} block */
  offsetOf(block) {
    return HEADER_BYTES + this.slotOf(block) * BLOCK_BYTES;
  }

  /** @param {number} block */
  hasChecksum(block) {
    return this.bytes[At.VERSION] >= FIRST_VERSION_WITH_CHECKSUMS && block >= this.load(At.FIRST_CHECKED);
  }

  /**
   * Comes before a life's first record.
   * @param {boolean} unborn
   */
  markOpened(unborn) {
    if (this.bytes[At.VERSION] < FIRST_VERSION_WITH_CHECKSUMS) {
      this.store(At.FIRST_CHECKED, Math.floor(this.load(At.SPILLED) / BLOCK_BYTES));
    }
    this.bytes[At.VERSION] = VERSION;
    this.store(At.ARCHIVABLE, 1);
    this.store(At.ENDING, 0);
    if (unborn) {
      this.store(At.UNBORN_AFTER, this.lastAliveMicros() + 1);
    }
  }
}

module.exports = { At, BLOCK_BYTES, FILE_BYTES, HEADER_BYTES, Image, SLOTS };
