const { archived } = require("./archive");
const { wallMicros } = require("./clock");
const { fs, ifPresent, withFile } = require("./files");
const { At, FILE_BYTES, HEADER_BYTES, Image } = require("./image");

/** A running shipper finds a death well within this. */
const WATCHED_MICROS = 1e6;

/**
 * A history that a process may continue, with its header as it was found.
 * @typedef {{file: string, header: Image}} Predecessor
 */

/**
 * Gives undefined if the file is missing or cut short. It tries the archive second, so that a file
 * on its way there is found in one place or the other.
 * @param {string} file
 */
function readHeader(file) {
  return headerAt(file, FILE_BYTES) ?? headerAt(archived(file), HEADER_BYTES);
}

/**
 * @param {string} file
 * @param {number} leastSize
 */
function headerAt(file, leastSize) {
  const header = new Image(new ArrayBuffer(HEADER_BYTES));
  const read = (/** @type {number} */ from) => fs.fstatSync(from).size >= leastSize && fs.readSync(from, header.bytes);
  return ifPresent(() => withFile(file, "r", read)) ? header : undefined;
}

/**
 * They come last alive first, since the newest may be a second copy that came and went.
 * @param {import("./run-directory").RunDirectory} directory
 * @param {string} process
 * @param {import("./boot").Boot} boot
 * @returns {Predecessor[]}
 */
function predecessorsOf(directory, process, boot) {
  return directory
    .historiesOf(process)
    .flatMap((file) => {
      const header = readHeader(file);
      return header?.canBeContinuedBy(process) && boot.hasWritten(header) ? [{ file, header }] : [];
    })
    .sort((a, b) => b.header.lastAliveMicros() - a.header.lastAliveMicros() || (a.file > b.file ? -1 : 1));
}

/**
 * The others that may have been the process: each that may have outlived it, as a daemon does, and
 * the newest copy, which may have replaced it. One is unsure if nothing shows that it outlived the
 * continued one. To hear it could then hide a race.
 * @param {Predecessor} taken
 * @param {Predecessor[]} all
 * @param {import("./boot").Boot} boot
 */
function doublesOf(taken, all, boot) {
  const lastAlive = taken.header.lastAliveMicros();
  // If the clock has been set back, even after a step forward, its times may be later than those of namesakes that outlived it.
  const isAhead =
    1000 * taken.header.load(At.BOOTED) - boot.startMicros > WATCHED_MICROS ||
    lastAlive - wallMicros() > WATCHED_MICROS;
  const created = (/** @type {Predecessor} */ { header }) =>
    header.load(At.CREATED) - (isAhead ? header.load(At.BOOTED) : 0);
  const takenAt = all.indexOf(taken);
  const untried = all.filter(({ header }, at) => at > takenAt || header.isSet(At.FORKED));
  const newest = untried
    .filter(({ header }) => !header.isSet(At.FORKED))
    .reduce((best, other) => (created(other) > created(best) ? other : best), taken);
  return untried
    .filter((other) => other === newest || isAhead || other.header.deadByMicros() > lastAlive)
    .map((other) => {
      const seen = other.header.lastAliveMicros();
      const diedUnwatched = isAhead || other.header.deadByMicros() - seen > WATCHED_MICROS;
      return { ...other, isUnsure: other !== newest && seen <= lastAlive && diedUnwatched };
    });
}

module.exports = { doublesOf, predecessorsOf, readHeader };
