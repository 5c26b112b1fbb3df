const os = require("node:os");
const { StampCodec } = require("../format/stamp");
const { storable } = require("../format/text");
const { Recorder, UNREADABLE_STAMP } = require("../history/recorder");
const { warn } = require("../warn");
const { restore } = require("./archive");
const { Boot } = require("./boot");
const { clockForProbe, wallMicros } = require("./clock");
const { attempt, codeOf, ifPresent, sync, writeDurably } = require("./files");
const { keepHouse } = require("./housekeeper");
const { At, Image } = require("./image");
const { WriterLock } = require("./lock");
const { doublesOf, predecessorsOf, readHeader } = require("./predecessors");
const { RunDirectory, RunFinished } = require("./run-directory");
const { SpoolSink } = require("./sink");

const MAX_TRIES = 20;

/**
 * A history is passed over if its process lives, or if that may have died but it cannot be
 * continued. After the latter, this process may follow all that it had heard.
 * @typedef {"lives" | "out of reach"} Refusal
 * @typedef {{recorder: Recorder, sink: SpoolSink}} Life
 * @typedef {import("./predecessors").Predecessor} Predecessor
 * @typedef {import("../settings").RunSettings} RunSettings
 */

/** One try at opening a probe, by the steps of docs/formats.md. */
class Opener {
  #boot = new Boot();
  #settings;
  #directory;
  #origin;

  /** @param {RunSettings} settings */
  constructor(settings) {
    this.#settings = settings;
    this.#directory = new RunDirectory(settings.spool, settings.run);
    const provenance = this.#boot.provenance(this.#directory.root);
    this.#origin = { process: settings.process, host: storable(os.hostname()), provenance };
  }

  open() {
    const earlier = predecessorsOf(this.#directory, this.#origin.process, this.#boot);
    /** @type {Buffer[]} */
    const inherited = [];
    for (const candidate of earlier.filter(({ header }) => !header.isSet(At.FORKED))) {
      const doubles = doublesOf(candidate, earlier, this.#boot);
      const continued = this.#restart(candidate, inherited.length + doubles.length > 0, "probe");
      if (continued === "out of reach") {
        inherited.push(UNREADABLE_STAMP);
      } else if (continued !== "lives") {
        for (const double of doubles) {
          const stamp = this.#stampIfEnded(double) ?? this.#endDouble(double);
          inherited.push(...(stamp ? [double.isUnsure ? UNREADABLE_STAMP : stamp] : []));
        }
        return bornAfter(continued, inherited);
      }
    }
    return bornAfter(this.#create(inherited.length > 0), inherited);
  }

  /** @param {boolean} unborn */
  #create(unborn) {
    const { id, file } = this.#directory.addHistory(this.#origin.process, this.#boot.id);
    const lock = WriterLock.acquire(file, "probe");
    const create = () => writeDurably(file, Image.ofNewFile(id, this.#origin.process, this.#boot).bytes);
    const life = lock instanceof WriterLock ? this.#beginLife(file, lock, unborn, create) : lock;
    if (typeof life === "string") {
      throw new Error(`cannot lock ${file}`);
    }
    return life;
  }

  /**
   * @param {Predecessor} dead
   * @param {boolean} unborn
   * @param {import("./lock").Role} role
   * @returns {Life | Refusal}
   */
  #restart({ file, header }, unborn, role) {
    let lock = WriterLock.acquire(file, "sealer");
    if (lock instanceof WriterLock) {
      this.#seal(file, lock);
      lock = WriterLock.acquire(file, role);
    }
    if (lock instanceof WriterLock && attempt(() => readHeader(file) ?? "discarded") === "discarded") {
      lock.close(); // Its shipper has just discarded it, so it is passed over.
      return "lives";
    }
    if (lock instanceof WriterLock) {
      return this.#beginLife(file, lock, unborn, () => restore(file));
    }
    if (lock !== "unknown" || (attempt(() => readHeader(file)?.lastAliveMicros()) ?? 0) > header.lastAliveMicros()) {
      return "lives";
    }
    attempt(() => new SpoolSink(file, null, 0).markUnrecorded()); // No RESTART ends its open intervals, so a gap must.
    return "out of reach";
  }

  /**
   * It comes first, or a shipper would take a successor's lock for a sign that the dead one lives.
   * @param {string} file
   * @param {WriterLock} lock
   */
  #seal(file, lock) {
    try {
      const sink = ifPresent(() => new SpoolSink(file, lock, this.#settings.spoolLimit)); // One that is archived has ended.
      if (sink && sink.image.length() > 0 && !sink.image.state().ended) {
        sink.image.store(At.FOUND_DEAD, wallMicros());
        this.#recorder(sink, () => sink.image.load(At.LAST_SEEN)).end(sink.image.load(At.FOUND_DEAD));
      }
    } finally {
      lock.close();
    }
  }

  /**
   * Gives up the lock if it fails.
   * @param {string} file
   * @param {WriterLock} lock
   * @param {boolean} unborn
   * @param {() => void} provideFile
   * @returns {Life | Refusal}
   */
  #beginLife(file, lock, unborn, provideFile) {
    let hasBegun = false;
    try {
      this.#directory.checkUnfinished();
      provideFile();
      this.#directory.checkUnfinished(); // The shipper marks the finish before it looks, so it sees this probe or is seen by it.
      const sink = new SpoolSink(file, lock, this.#settings.spoolLimit);
      const life = { recorder: this.#recorder(sink, clockForProbe()), sink };
      hasBegun = this.#writeFirstRecords(life, unborn);
      return hasBegun ? life : "out of reach";
    } finally {
      if (!hasBegun) {
        lock.close();
      }
    }
  }

  /**
   * @param {Life} life
   * @param {boolean} unborn
   */
  #writeFirstRecords({ recorder, sink }, unborn) {
    sink.image.markOpened(unborn);
    if (sink.image.length() === 0) {
      this.#directory.markLife(sink);
      recorder.open(this.#origin, unborn);
      return true;
    }
    attempt(() => this.#directory.markLife(sink)); // A disk that refuses new files must not cost the records of a restart.
    const heardLate = sink.image.isSet(At.HEARD_LATE);
    if (!recorder.restart(unborn || heardLate)) {
      warn(`not continuing ${sink.file}: the disk is full, or its backlog is damaged`);
      sink.markUnrecorded(); // No RESTART ends its open intervals, so a gap must.
      return false;
    }
    if (heardLate) {
      recorder.accept(UNREADABLE_STAMP, false);
      sink.image.store(At.HEARD_LATE, 0);
    }
    sync(sink.file); // Or a power loss could bring back a header that says "ended".
    return true;
  }

  /**
   * Gives its last stamp, unless it lives. It holds it as a sealer does, so that a sibling waits.
   * @param {Predecessor} double
   */
  #endDouble(double) {
    try {
      const ended = this.#restart(double, true, "sealer");
      if (typeof ended === "string") {
        return ended === "lives" ? undefined : UNREADABLE_STAMP;
      }
      ended.sink.image.store(At.ENDED_AS_DOUBLE, ended.sink.image.state().time);
      const stamp = Buffer.from(ended.recorder.stamp());
      ended.recorder.end();
      this.#directory.checkUnfinished(); // The shipper may have listed it without that last event.
      return stamp;
    } catch {
      return UNREADABLE_STAMP;
    }
  }

  /**
   * For one that an earlier restart has ended. With no lock, it must look twice.
   * @param {Predecessor} double
   */
  #stampIfEnded({ file }) {
    const [first, second] = [attempt(() => readHeader(file)), attempt(() => readHeader(file))];
    if (!first?.isEndedAsDouble() || JSON.stringify(first.state()) !== JSON.stringify(second?.state())) {
      return undefined;
    }
    const { time, tainted } = first.state();
    return Buffer.from(new StampCodec(this.#settings.run).write(first.load(At.ID), 2 * time + Number(tainted)));
  }

  /**
   * @param {SpoolSink} sink
   * @param {() => number} clock
   */
  #recorder(sink, clock) {
    return new Recorder(this.#settings.run, sink.image.load(At.ID), sink, clock);
  }
}

/**
 * @param {Life} life
 * @param {Buffer[]} inherited
 */
function bornAfter(life, inherited) {
  for (const stamp of inherited) {
    life.recorder.accept(stamp, false);
  }
  life.recorder.noteBirth();
  life.sink.image.store(At.UNBORN_AFTER, 0);
  return life;
}

/**
 * Continues the history of the process's dead predecessor if there is one, and else starts one.
 * Gives null if the run has finished.
 * @param {RunSettings} settings
 */
function openRecorder(settings) {
  for (let tries = 1; ; tries++) {
    try {
      const { recorder, sink } = new Opener(settings).open();
      keepHouse(sink, recorder, settings.process);
      return recorder;
    } catch (error) {
      if (error instanceof RunFinished) {
        warn(`run ${settings.run} has finished, so nothing is recorded`);
        return null;
      }
      // With these, the directory went meanwhile, as that of a deleted run does.
      if (tries === MAX_TRIES || !["ENOENT", "EEXIST"].includes(codeOf(error))) {
        throw error;
      }
    }
  }
}

module.exports = { openRecorder };
