const { RecordBytes } = require("../format/record");

const VERSION = 4;
const [OPEN, PEER, FLAG, RAISE, LOWER, RAISE_KEY, LOWER_KEY, NOTE] = [0, 1, 2, 3, 4, 5, 6, 7];
const [DAMAGE, TAINT, GAP, SKIP, RESUME, RESTART, MARK, UNSTAMPED] = [8, 9, 10, 11, 12, 13, 14, 15];
/** An extended type, less 16, is the argument of a head with the type OPEN. */
const EXTENDED_VALUE = 2;
const [OPEN_DIRECT, OPEN_UNBORN, OPEN_PROVENANCE] = [1, 4, 8];
const [MARK_CLOSED, MARK_SEALED] = [1, 2];

const Doubt = { UNREADABLE: 0, MISSING: 1 };
const Gap = { NO_SPACE: 0, UNRECORDED: 1, AT_END: 3 };
/** The number of a peer or flag whose record fell in a gap, and the time of what has not happened. */
const NONE = -1;

/**
 * @typedef {import("./sink").Sink} Sink
 * @typedef {import("./sink").State} State
 * @typedef {import("../format/text").StoredKey} StoredKey
 * @typedef {{process: string, host: string, provenance: bigint[]}} Origin
 */

/** Encodes records, and keeps the numbers that a reader will derive. With no room it writes a GAP, and then only counts. */
class Writer {
  /** Whether records may exceed the spool's limit, as those that end a gap or a history do. */
  overdrawing = false;
  #record = new RecordBytes();
  #sink;
  #wallMicros;
  #unwrittenUnstamped = 0;
  /** The time of the first doubt that the present gap dropped. It is 0 if a predecessor began the gap. */
  #firstDroppedDoubt = 0;

  /**
   * @param {Sink} sink
   * @param {() => number} wallMicros
   */
  constructor(sink, wallMicros) {
    this.#sink = sink;
    this.#wallMicros = wallMicros;
    this.state = sink.rewind();
  }

  /**
   * @param {number} id
   * @param {Origin} origin
   * @param {boolean} unborn
   */
  open(id, { process, host, provenance }, unborn) {
    this.state.wallMicros = this.#wallMicros();
    const kind = OPEN_DIRECT + (unborn ? OPEN_UNBORN : 0) + (provenance.length > 0 ? OPEN_PROVENANCE : 0);
    const record = this.#head(OPEN, kind).varint(VERSION).id(id).text(process).text(host);
    for (const number of [this.state.wallMicros, ...provenance]) {
      record.signed(number);
    }
    this.#sink.append(record);
  }

  /** @param {number} id */
  peer(id) {
    return this.#append(this.#head(PEER, 0).id(id)) ? this.state.peers++ : NONE;
  }

  /**
   * @param {string} name
   * @param {number} shape
   */
  flag(name, shape) {
    return this.#append(this.#head(FLAG, shape).text(name)) ? this.state.flags++ : NONE;
  }

  /**
   * @param {number} peer
   * @param {number} sentAt
   */
  heard(peer, sentAt) {
    const record = this.#record.clear().varint(2 * peer);
    const written = this.#append(record.signed(sentAt - this.state.time));
    this.state.time = Math.max(this.state.time, sentAt) + 1;
    return written;
  }

  /**
   * @param {number} flag
   * @param {StoredKey} key
   * @param {boolean | number | bigint} change a rise or a fall, or the value of a gauge or hold
   * @param {string} note
   */
  change(flag, key, change, note) {
    const record = note === "" ? this.#record.clear() : this.#head(NOTE, 0).text(note);
    if (typeof change !== "boolean") {
      record.head(OPEN, EXTENDED_VALUE).signed(change);
    }
    const [raise, lower] = key === null ? [RAISE, LOWER] : [RAISE_KEY, LOWER_KEY];
    this.#event(record.head(change === false ? lower : raise, flag), key);
  }

  /** @param {boolean} unborn */
  restart(unborn) {
    this.#event(this.#head(RESTART, Number(unborn)), null);
  }

  /** @param {boolean} lacksKeys */
  resume(lacksKeys) {
    this.#event(this.#head(RESUME, Number(lacksKeys)), null);
  }

  /** @param {number} cause */
  doubt(cause) {
    this.#event(this.#head(DAMAGE, cause), null);
    this.state.tainted = true;
    if (this.state.inGap && this.#firstDroppedDoubt === NONE) {
      this.#firstDroppedDoubt = this.state.time;
    }
  }

  taint() {
    this.#append(this.#head(TAINT, 0));
    this.state.tainted = true;
  }

  /** @param {number} count */
  unstamped(count) {
    this.#unwrittenUnstamped += count;
    if (this.#unwrittenUnstamped > 0 && this.#append(this.#head(UNSTAMPED, this.#unwrittenUnstamped))) {
      this.#unwrittenUnstamped = 0;
    }
  }

  /** @param {number | undefined} deadByMicros when a sealer found the process dead, if it did not close */
  end(deadByMicros) {
    const unseen = Math.max(0, (deadByMicros ?? 0) - this.state.wallMicros - this.#elapsed());
    const mark = deadByMicros === undefined ? MARK_CLOSED : MARK_SEALED + 4 * unseen;
    this.state.ended = this.#appendTimed(this.#head(MARK, mark), null);
  }

  /** @param {number} cause */
  gap(cause) {
    if (!this.state.inGap) {
      const elapsed = this.#elapsed();
      this.#sink.append(this.#head(GAP, cause).varint(elapsed));
      this.state.wallMicros += elapsed;
      this.state.inGap = true;
      this.#firstDroppedDoubt = NONE;
      this.#tick();
    }
  }

  /** Ends a gap, if there is one and there is room. */
  skip() {
    const { inGap, tainted, time, position } = this.state;
    if (!inGap) {
      return;
    }
    const soundBefore = this.#firstDroppedDoubt === NONE ? time + 1 : this.#firstDroppedDoubt;
    const record = this.#head(SKIP, tainted ? soundBefore : 0);
    record.varint(time).varint(position);
    if (tainted) {
      record.head(TAINT, 0);
    }
    if (this.#sink.hasRoom(record.length, this.overdrawing)) {
      this.#sink.append(record);
      this.state.inGap = false;
      this.unstamped(0);
    }
  }

  /**
   * @param {number} type
   * @param {number} argument
   */
  #head(type, argument) {
    return this.#record.clear().head(type, argument);
  }

  /**
   * @param {RecordBytes} record
   * @param {StoredKey} key
   */
  #event(record, key) {
    this.#appendTimed(record, key);
    this.#tick();
  }

  #tick() {
    this.state.ended = false;
    this.state.time++;
    this.state.position++;
  }

  /**
   * @param {RecordBytes} record
   * @param {StoredKey} key
   */
  #appendTimed(record, key) {
    const elapsed = this.#elapsed();
    const written = this.#append(record.varint(elapsed).key(key));
    if (written) {
      this.state.wallMicros += elapsed;
    }
    return written;
  }

  #elapsed() {
    this.#sink.markTiming();
    return Math.max(0, this.#wallMicros() - this.state.wallMicros);
  }

  /** @param {RecordBytes} record */
  #append(record) {
    if (this.state.inGap || !this.#sink.hasRoom(record.length, this.overdrawing)) {
      this.gap(Gap.NO_SPACE);
      return false;
    }
    this.#sink.append(record);
    return true;
  }
}

module.exports = { Doubt, Gap, NONE, Writer };
