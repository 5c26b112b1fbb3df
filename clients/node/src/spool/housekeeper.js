// Taken now, since a test of the program may replace them.
const { clearInterval, setInterval } = require("node:timers");
const { warn } = require("../warn");
const { FILE_MODE, NO_COPY_ON_WRITE, attempt, draftBeside, fs, withFile } = require("./files");
const { FILE_BYTES } = require("./image");
const { allocate, attributes } = require("./libc");

const PERIOD_MILLIS = 100;
const LEAST_FREE_BYTES = 8 * 2 ** 20;
const RESERVE_BYTES = 2 ** 20;
const XFS_MAGIC = 0x58465342;
const FALLOC_FL_UNSHARE_RANGE = 0x40;

/** @param {string} file */
function freeBytes(file) {
  const disk = attempt(() => fs.statfsSync(file));
  return disk ? disk.bavail * disk.bsize : Number.POSITIVE_INFINITY;
}

/**
 * On XFS a plain copy shares a file's blocks, and a store to a mapped page then needs a new one. So
 * this keeps room in a file with no name, which no copy can share. When the disk is nearly full it
 * spends that on blocks of the main file's own.
 */
class BlockReserve {
  #mainFile;
  /** @type {number | undefined} */
  #room;

  /** @param {string} mainFile */
  constructor(mainFile) {
    this.#mainFile = mainFile;
    this.tend();
  }

  tend() {
    const free = freeBytes(this.#mainFile);
    if (this.#room !== undefined && free < LEAST_FREE_BYTES) {
      this.free();
      attempt(() => withFile(this.#mainFile, "r+", (file) => allocate(file, FALLOC_FL_UNSHARE_RANGE, FILE_BYTES)));
    } else if (this.#room === undefined && free >= 2 * LEAST_FREE_BYTES && !attempt(() => this.#renew())) {
      this.free();
    }
  }

  free() {
    const room = this.#room;
    this.#room = undefined;
    if (room !== undefined) {
      attempt(() => fs.ftruncateSync(room)); // After a close alone, the system would free it some time later.
      fs.closeSync(room);
    }
  }

  #renew() {
    const draft = draftBeside(this.#mainFile);
    this.#room = fs.openSync(draft, "wx", FILE_MODE);
    fs.unlinkSync(draft);
    return allocate(this.#room, 0, RESERVE_BYTES);
  }
}

/**
 * Does the work that no call may come to do, until the recorder closes. It keeps no program alive.
 * @param {import("./sink").SpoolSink} sink
 * @param {import("../history/recorder").Recorder} recorder
 * @param {string} process
 */
function keepHouse(sink, recorder, process) {
  const reserve = attempt(() => fs.statfsSync(sink.file).type) === XFS_MAGIC ? new BlockReserve(sink.file) : null;
  // On a nearly full Btrfs, a store takes milliseconds even with no copying, as the kernel first looks for room.
  const mayStall = attempt(() => withFile(sink.file, "r", attributes) & NO_COPY_ON_WRITE);
  let warned = false;
  const timer = setInterval(() => {
    if (recorder.closed) {
      clearInterval(timer);
      reserve?.free();
      return;
    }
    sink.lock?.retakePlain();
    reserve?.tend();
    if (mayStall) {
      sink.setDiskStalls(freeBytes(sink.file) < LEAST_FREE_BYTES);
    }
    if (recorder.tend() && !warned) {
      warned = true;
      warn(`the spool of ${process} is full, so its history has a gap`);
    }
  }, PERIOD_MILLIS).unref();
}

module.exports = { keepHouse };
