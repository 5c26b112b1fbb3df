const { Claim } = require("./claim");
const { FILE_MODE, attempt, fs, withFile } = require("./files");
const { Clock, Lock, LockHolder, map, readMicros, setLock } = require("./libc");

const [TURN_BYTE, ALIVE_BYTE, PLAIN_BYTE] = [0, 1, 2];
const PATIENCE_MICROS = 5e6;
const neverWoken = new Int32Array(new SharedArrayBuffer(4));

/**
 * Only a probe shows its history as alive.
 * @typedef {"sealer" | "probe"} Role
 * @typedef {import("./claim").Owner} Owner
 */

/** Gives a history one writer at a time. */
class WriterLock {
  #file;
  #claim;
  /** @type {number | null} null once closed */
  #descriptor;
  /** @type {(() => void) | undefined} of the file, if there is a claim. Its mapping shows that no exec has replaced the probe. */
  #unmap;

  /** @param {string} mainFile */
  constructor(mainFile) {
    this.#file = `${mainFile}.lock`;
    this.#claim = new Claim(mainFile);
    this.#descriptor = fs.openSync(this.#file, "a+", FILE_MODE);
  }

  /**
   * Waits for a sealer or an exit. If it gets no lock, it says what is known of the history's owner.
   * @param {string} mainFile
   * @param {Role} role
   * @returns {WriterLock | Owner}
   */
  static acquire(mainFile, role) {
    const lock = new WriterLock(mainFile);
    const owner = lock.#take(role);
    // A shipper that archives the spool removes this file, whose locks then stop nobody.
    const wasRemoved = fs.fstatSync(Number(lock.#descriptor)).nlink === 0;
    if (owner !== "none" || wasRemoved) {
      lock.close();
      return wasRemoved ? WriterLock.acquire(mainFile, role) : owner;
    }
    lock.#claim.erase();
    if (role === "probe") {
      lock.#makeClaim();
    }
    return lock;
  }

  /**
   * Takes the lock that goes early in an exit, for a shipper in another container. The application
   * drops it if it reads its own spool.
   */
  retakePlain() {
    return this.#descriptor !== null && setLock(this.#descriptor, LockHolder.PROCESS, PLAIN_BYTE, Lock.EXCLUSIVE);
  }

  close() {
    if (this.#descriptor === null) {
      return;
    }
    if (this.#unmap) {
      this.#claim.erase();
      this.#unmap();
    }
    this.#set(ALIVE_BYTE, Lock.NONE); // A child that is just being started shares the open file.
    this.#set(TURN_BYTE, Lock.NONE);
    fs.closeSync(this.#descriptor);
    this.#descriptor = null;
  }

  /**
   * It maps the file through another descriptor, since the system may free a mapping well after an
   * exit, and the locks with it. Closing that one drops the plain lock.
   */
  #makeClaim() {
    this.#unmap = attempt(() => withFile(this.#file, "r", (descriptor) => map(descriptor, 1, false).unmap));
    this.retakePlain();
    if (this.#unmap) {
      this.#claim.write();
    }
  }

  /**
   * @param {Role} role
   * @returns {Owner}
   */
  #take(role) {
    const deadline = readMicros(Clock.MONOTONIC) + PATIENCE_MICROS;
    for (; readMicros(Clock.MONOTONIC) < deadline; Atomics.wait(neverWoken, 0, 0, 1)) {
      const leaving = this.#mayBeLeaving(); // Asked first, since an exit that has ended by then has also freed the locks.
      if (this.#set(TURN_BYTE, Lock.EXCLUSIVE)) {
        const owner = this.#claim.owner();
        if ((owner === "living" && !leaving) || owner === "unknown") {
          return owner;
        }
        if (owner === "none" && (role === "sealer" || (this.retakePlain() && this.#set(ALIVE_BYTE, Lock.EXCLUSIVE)))) {
          return owner;
        }
        this.#set(TURN_BYTE, Lock.NONE);
      } else if (!leaving && this.#isHeld(ALIVE_BYTE)) {
        return "living";
      }
    }
    return "unknown";
  }

  /** Whether the claim's owner has ended or may be about to, whatever it still holds. */
  #mayBeLeaving() {
    const claimant = this.#claim.claimant();
    if (claimant?.isVisible) {
      return !claimant.mayRunAgain();
    }
    return claimant !== null && !this.#isHeld(claimant.hasLastingLocks ? PLAIN_BYTE : ALIVE_BYTE);
  }

  /** @param {number} byte */
  #isHeld(byte) {
    return !(this.#set(byte, Lock.SHARED) && this.#set(byte, Lock.NONE));
  }

  /**
   * @param {number} byte
   * @param {number} kind
   */
  #set(byte, kind) {
    return setLock(Number(this.#descriptor), LockHolder.OPEN_FILE, byte, kind);
  }
}

module.exports = { WriterLock };
