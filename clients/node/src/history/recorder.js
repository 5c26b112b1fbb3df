const { StampCodec, UNREADABLE } = require("../format/stamp");
const { FlagTable } = require("./flags");
const { Doubt, Gap, NONE, Writer } = require("./writer");

/** Room for the records that start a history again: a SKIP, a TAINT and a RESTART. */
const RESTART_BYTES = 40;
/** Beyond this many, peers are forgotten, and get new numbers as they are heard again. */
const MAX_PEERS = 2 ** 14;
const UNREADABLE_STAMP = Buffer.of(UNREADABLE);

/** Turns a probe's calls into records. It commits each before a stamp can show its effect. */
class Recorder {
  flags = new FlagTable(this);
  closed = false;
  #id;
  #codec;
  #sink;
  #unborn = false;
  /** A call has gone unrecorded, so that no stamp can be true any more. */
  #missedACall = false;
  /** The rest of a partial stamp's message may come at any time. */
  #hearsUnseen = false;
  /** @type {Map<number, {number: number, latestRecorded: number}>} */
  #peers = new Map();

  /**
   * Goes on from the sink's state. Next, open, restart or seal the history.
   * @param {string} run
   * @param {number} id
   * @param {import("./sink").Sink} sink
   * @param {() => number} wallMicros
   */
  constructor(run, id, sink, wallMicros) {
    this.#id = id;
    this.#codec = new StampCodec(run);
    this.#sink = sink;
    this.writer = new Writer(sink, wallMicros);
  }

  /**
   * An unborn process has no interval until `noteBirth`.
   * @param {import("./writer").Origin} origin
   * @param {boolean} unborn
   */
  open(origin, unborn) {
    this.#unborn = unborn;
    this.write(() => this.writer.open(this.#id, origin, unborn));
  }

  /**
   * Starts a new life, or returns false if the disk has no room for that.
   * @param {boolean} unborn
   */
  restart(unborn) {
    const hasRoom = this.#sink.hasRoom(RESTART_BYTES, true);
    if (hasRoom) {
      this.#unborn = unborn;
      this.write(() => {
        this.writer.overdrawing = true;
        this.writer.skip();
        this.writer.restart(unborn);
      });
    }
    return hasRoom;
  }

  /** Says that the process has accepted all that it inherits. */
  noteBirth() {
    if (this.#unborn) {
      this.#unborn = false;
      this.write(() => this.writer.resume(false));
    }
  }

  /**
   * Runs one call of the application. An error in it, such as a stack overflow, leaves its effect
   * unknown, so the history then ends with a gap.
   * @template T
   * @param {() => T} call
   */
  guard(call) {
    this.#endIfInterrupted();
    try {
      return call();
    } catch (error) {
      this.#missedACall = true;
      this.#sink.unrecorded[0] = 1;
      throw error;
    }
  }

  /** Does what no call may come to do. Returns whether the history is in a gap. */
  tend() {
    this.#endIfInterrupted();
    this.write(() => {
      if (this.writer.state.inGap && this.#sink.hasRecovered() && this.#leaveGap()) {
        this.writer.overdrawing = true;
        for (const flags of this.flags.all()) {
          flags.stateAgain();
        }
        this.writer.resume(this.flags.forgotKeys);
      }
    });
    return this.writer.state.inGap;
  }

  /**
   * @param {number} flag
   * @param {import("../format/text").StoredKey} key
   * @param {boolean | number | bigint} change
   * @param {string} note
   */
  change(flag, key, change, note) {
    if (this.closed) {
      this.#missedACall = true;
      this.markUnrecorded();
    } else {
      this.#doubtUnseen();
      this.writer.change(flag, key, change, note);
      this.commit();
    }
  }

  /** Has the history end with a gap. */
  markUnrecorded = () => this.#sink.markUnrecorded();

  /** The bytes last until the next call. */
  stamp() {
    if (this.#hearsUnseen) {
      this.write(() => this.#doubtUnseen());
    }
    const { time, tainted } = this.writer.state;
    return this.#missedACall ? UNREADABLE_STAMP : this.#codec.write(this.#id, 2 * time + Number(tainted));
  }

  /**
   * @param {Uint8Array} stamp
   * @param {boolean} partial whether more of its message may come unseen
   */
  accept(stamp, partial) {
    const isMissing = stamp.length === 0 && !partial && !this.#sink.wasStampLost();
    const reading = isMissing ? "of another run" : this.#codec.read(stamp);
    if (reading === "of another run") {
      this.write(() => this.writer.unstamped(1));
    } else if (this.#canHear()) {
      if (partial) {
        this.#sink.markHeardLate(); // A kill may come between the rest and the next call.
        this.#hearsUnseen = true;
      }
      if (reading === "damaged" || !this.#hear(reading.sender, reading.clock)) {
        this.writer.doubt(Doubt.UNREADABLE);
      }
      this.commit();
    }
  }

  acceptLost() {
    if (this.#canHear()) {
      this.writer.doubt(Doubt.MISSING);
      this.commit();
    }
  }

  /**
   * Closes the history, or seals that of a dead process. For a seal, the wall clock must say when
   * that was last seen alive.
   * @param {number} [deadByMicros]
   */
  end(deadByMicros) {
    if (this.closed) {
      return;
    }
    this.writer.overdrawing = true;
    this.#doubtUnseen();
    this.#sink.markEnding();
    const lacksAChange = this.#sink.unrecorded[0] !== 0;
    if (lacksAChange) {
      this.writer.gap(this.#missedACall ? Gap.UNRECORDED : Gap.AT_END);
    }
    this.#leaveGap();
    this.writer.end(deadByMicros);
    this.commit(); // Only once, since a shipper takes growth before a seal for a sign of life.
    if (lacksAChange) {
      this.#sink.unrecorded[0] = 0;
    }
    this.closed = true;
    this.#sink.close();
  }

  /** @param {() => void} records */
  write(records) {
    if (!this.closed) {
      records();
      this.writer.overdrawing = false;
      this.commit();
    }
  }

  commit() {
    this.#sink.commit(this.writer.state);
  }

  #endIfInterrupted() {
    if (this.#missedACall && !this.closed) {
      this.writer.state = this.#sink.rewind();
      this.#sink.markHeardLate();
      this.end();
    }
  }

  #leaveGap() {
    this.writer.skip();
    for (const flags of this.flags.all()) {
      flags.writeDeclarations();
    }
    return !this.writer.state.inGap;
  }

  /**
   * Returns false for a time of this history that it has not reached.
   * @param {number} sender
   * @param {number} clock
   */
  #hear(sender, clock) {
    const sentAt = Math.floor(clock / 2);
    if (sender === this.#id && sentAt > this.writer.state.time) {
      return false;
    }
    if (clock > 2 * sentAt && !this.writer.state.tainted) {
      this.writer.taint();
    }
    if (sender !== this.#id) {
      const peer = this.#peers.get(sender) ?? this.#meet(sender);
      if (sentAt > peer.latestRecorded && this.writer.heard(peer.number, sentAt)) {
        peer.latestRecorded = sentAt;
      }
    }
    return true;
  }

  /** @param {number} id */
  #meet(id) {
    const peer = { number: this.writer.peer(id), latestRecorded: 0 };
    if (this.#peers.size === MAX_PEERS) {
      this.#peers.clear();
    }
    if (peer.number !== NONE) {
      this.#peers.set(id, peer);
    }
    return peer;
  }

  #doubtUnseen() {
    if (this.#hearsUnseen) {
      this.writer.doubt(Doubt.MISSING);
    }
  }

  #canHear() {
    if (this.closed) {
      this.#missedACall = true;
      this.#sink.markHeardLate();
    }
    return !this.closed;
  }
}

module.exports = { Recorder, UNREADABLE_STAMP };
