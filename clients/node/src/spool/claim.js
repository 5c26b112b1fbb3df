const path = require("node:path");
const { FILE_MODE, attempt, codeOf, fs, withFile } = require("./files");
const { Lock, LockHolder, knock, setLock } = require("./libc");

/**
 * What is known of the process that has a history. Only the running shipper can see a hidden one,
 * and will erase its claim once it has died.
 * @typedef {"none" | "living" | "hidden" | "unknown"} Owner
 */

// Fields of /proc/PID/stat, counted from the one after the command's name.
const [STATE, FLAGS, THREADS, STARTED, PENDING_SIGNALS] = [0, 6, 17, 19, 28];
/** The kernel's PF_EXITING and PF_SIGNALED. */
const EXITING_FLAGS = 0x404;
const KILL_SIGNAL = 0x100;
/** In a process's status: that signal has been sent to it as a whole. */
const KILLED = /\nShdPnd:\s*\w*[13579bdf]\w\w\n/;

/** @param {string} file */
const textIn = (file) => attempt(() => fs.readFileSync(file, "latin1"));
const procDevice = () => String(fs.statSync("/proc").dev);

/** @param {string} task a pid, or a path to one of its threads */
function statOf(task) {
  const line = fs.readFileSync(`/proc/${task}/stat`, "latin1");
  return line.slice(line.lastIndexOf(")") + 2).split(" ");
}

/** The process that a claim names. */
class Claimant {
  /** @param {string[]} numbers */
  constructor([device, pid, started, fourth]) {
    this.procDevice = device;
    this.pid = pid;
    this.started = started;
    /** They belong to an open file, which it has also mapped. */
    this.hasLastingLocks = fourth !== undefined;
    this.isVisible = device === procDevice();
  }

  /** @param {string} file */
  static namedIn(file) {
    const line = /^(\d+) (\d+) (\d+)(?: (\d+))?\n$/.exec(textIn(file) ?? "");
    return line && new Claimant(line.slice(1));
  }

  /**
   * It allows for a process that has outlived its probe, by replacing itself.
   * @param {string} lockName
   * @returns {Owner}
   */
  ownership(lockName) {
    const mappings = textIn(`/proc/${this.pid}/maps`);
    const liveness = this.#liveness();
    if (liveness !== "living" || !this.hasLastingLocks) {
      return liveness;
    }
    if (mappings === undefined) {
      return "unknown";
    }
    return mappings === "" || mappings.includes(lockName) ? "living" : "none";
  }

  /** Whether a visible process lives, and is neither killed nor exiting. */
  mayRunAgain() {
    if (KILLED.test(textIn(`/proc/${this.pid}/status`) ?? "") || this.#liveness() === "none") {
      return false;
    }
    return (attempt(() => fs.readdirSync(`/proc/${this.pid}/task`)) ?? []).some((thread) => {
      const stat = attempt(() => statOf(`${this.pid}/task/${thread}`));
      return stat && !(Number(stat[FLAGS]) & EXITING_FLAGS) && !(Number(stat[PENDING_SIGNALS]) & KILL_SIGNAL);
    });
  }

  /** @returns {Owner} */
  #liveness() {
    try {
      const stat = statOf(this.pid);
      const hasExited = "ZX".includes(stat[STATE]) && Number(stat[THREADS]) <= 1;
      return stat[STARTED] === this.started && !hasExited ? "living" : "none";
    } catch (error) {
      return ["ENOENT", "ESRCH"].includes(codeOf(error)) ? "none" : "unknown";
    }
  }
}

/** A claim holds even if its application has dropped the locks. */
class Claim {
  #mainFile;
  #file;
  #socketName;

  /** @param {string} mainFile */
  constructor(mainFile) {
    this.#mainFile = mainFile;
    this.#file = `${mainFile}.owner`;
    this.#socketName = `${path.basename(mainFile, ".spool").split("-")[1]}.sock`;
  }

  claimant() {
    return Claimant.namedIn(this.#file);
  }

  /** @returns {Owner} */
  owner() {
    const claimant = this.claimant();
    if (claimant?.isVisible) {
      return claimant.ownership(`${path.basename(this.#mainFile)}.lock`);
    }
    if (!claimant || claimant.hasLastingLocks) {
      return "none";
    }
    if (fs.existsSync(this.#beside(this.#socketName))) {
      return this.#ownerBySocket();
    }
    const isFree = (/** @type {number} */ descriptor) => setLock(descriptor, LockHolder.OPEN_FILE, 0, Lock.SHARED);
    const shipperSees = Claimant.namedIn(this.#beside("../shipper.owner"))?.procDevice === claimant.procDevice;
    const shipperRuns = attempt(() => !withFile(this.#beside("../shipper.lock"), "r", isFree));
    return shipperSees && shipperRuns ? "hidden" : "unknown";
  }

  /** It may fail: a history must go on when the disk is full, and then has only its locks. */
  write() {
    attempt(() => {
      const pid = fs.readlinkSync("/proc/self");
      fs.writeFileSync(this.#file, `${procDevice()} ${pid} ${statOf(pid)[STARTED]} 1\n`, { mode: FILE_MODE });
    });
  }

  /** It may fail too, since a claim lapses when its process ends. */
  erase() {
    attempt(() => fs.truncateSync(this.#file));
    attempt(() => fs.unlinkSync(this.#beside(this.#socketName)));
  }

  /** @param {string} name */
  #beside(name) {
    return path.join(path.dirname(this.#mainFile), name);
  }

  /** @returns {Owner} */
  #ownerBySocket() {
    // A socket's address is too short for a deep path.
    const call = (/** @type {number} */ directory) => knock(`/proc/self/fd/${directory}/${this.#socketName}`);
    const error = attempt(() => withFile(this.#beside("."), "r", call));
    if (error === null || error === "EAGAIN") {
      return "living"; // With the latter, its backlog is full.
    }
    return error === "ECONNREFUSED" || error === "ENOENT" ? "none" : "unknown";
  }
}

module.exports = { Claim };
