const { randomInt } = require("node:crypto");
const path = require("node:path");
const { hashName, hex } = require("../format/hash");
const { warn } = require("../warn");
const { appendTo, attempt, codeOf, fs, ifPresent, makeDirectory, sync, writeDurably } = require("./files");
const { At } = require("./image");

const MAIN_FILE = /^([0-9a-f]{16})-([0-9a-f]{12})\.spool$/;
const ROW_BYTES = 16;
const RANDOM_ID_BITS = 36;
const HISTORIES_IN_GROUP = 12;

class RunFinished extends Error {}

/** A run's directory in the spool. Its index finds the histories of one name without listing it. */
class RunDirectory {
  #path;

  /**
   * Creates what is missing.
   * @param {string} root
   * @param {string} run
   */
  constructor(root, run) {
    makeDirectory(root);
    this.root = fs.realpathSync(root);
    this.#path = path.join(this.root, `${hex(hashName(run), 16)}.run`);
    const name = ifPresent(() => fs.readFileSync(this.#file("name"), "utf8"));
    if (name === undefined) {
      makeDirectory(this.#path);
      sync(this.root);
      writeDurably(this.#file("name"), run);
    } else if (name !== run) {
      throw new Error(`${this.#path} belongs to another run`);
    }
    this.checkUnfinished();
    if (!fs.existsSync(this.#file("index"))) {
      this.#buildIndex();
    }
  }

  checkUnfinished() {
    if (!fs.existsSync(this.#file("finished"))) {
      return;
    }
    try {
      // The mark may be that of an earlier run of this name, and the new one must then get a gap.
      appendTo(this.#file("turned-away"), "");
      sync(this.#path);
    } catch (error) {
      warn(`cannot note that a probe came too late: ${codeOf(error)}`);
    }
    // A shipper removes the mark before it looks for that note, so one sees what the other did.
    if (fs.existsSync(this.#file("finished"))) {
      throw new RunFinished();
    }
  }

  /**
   * The main files of all the histories that were ever added for the name.
   * @param {string} process
   */
  historiesOf(process) {
    const name = hashName(process);
    const rows = ifPresent(() => fs.readFileSync(this.#bucket(name))) ?? Buffer.alloc(0);
    /** @type {Set<string>} */
    const files = new Set();
    for (let at = 0; at + ROW_BYTES <= rows.length; at += ROW_BYTES) {
      if (rows.readBigUInt64LE(at) === name) {
        files.add(this.#mainFile(name, rows.readBigUInt64LE(at + 8)));
      }
    }
    return [...files];
  }

  /**
   * Draws an id. It comes before the history's file, so that a kill cannot leave one unlisted.
   * @param {string} process
   * @param {string} bootId
   */
  addHistory(process, bootId) {
    // Stores keep together the histories whose ids differ only in the random bits.
    const groupsBefore = Math.floor(fs.statSync(this.#file("index")).size / HISTORIES_IN_GROUP);
    const group = hashName(bootId + this.#path) + BigInt(groupsBefore);
    const id = BigInt.asUintN(48, (group << BigInt(RANDOM_ID_BITS)) + BigInt(randomInt(2 ** RANDOM_ID_BITS)));
    this.#addRow(hashName(process), id);
    appendTo(this.#file("index"), "\0");
    return { id: Number(id), file: this.#mainFile(hashName(process), id) };
  }

  /**
   * Lets a shipper that asks for it tell that an unlisted history has been deleted.
   * @param {import("./sink").SpoolSink} sink
   */
  markLife({ file, image }) {
    const marks = path.join(this.root, "unshipped");
    try {
      fs.accessSync(marks, fs.constants.W_OK);
    } catch {
      return;
    }
    const ofRun = path.join(marks, path.basename(this.#path, ".run"));
    const mark = (/** @type {number} */ start) => path.join(ofRun, `${path.basename(file, ".spool")}.${start}`);
    makeDirectory(ofRun);
    appendTo(mark(image.length()), "");
    if (image.load(At.LIFE_START) !== image.length()) {
      attempt(() => fs.unlinkSync(mark(image.load(At.LIFE_START)))); // A shipper may have renamed it.
    }
    image.store(At.LIFE_START, image.length());
  }

  #buildIndex() {
    for (const entry of fs.readdirSync(this.#path)) {
      const parts = MAIN_FILE.exec(entry);
      if (parts) {
        this.#addRow(BigInt(`0x${parts[1]}`), BigInt(`0x${parts[2]}`));
      }
    }
    appendTo(this.#file("index"), "");
  }

  /**
   * @param {bigint} name
   * @param {bigint} id
   */
  #addRow(name, id) {
    appendTo(this.#bucket(name), new Uint8Array(BigUint64Array.of(name, id).buffer));
  }

  /** @param {bigint} name */
  #bucket(name) {
    return this.#file(`index.${hex(name >> 56n, 2)}`);
  }

  /**
   * @param {bigint} name
   * @param {bigint} id
   */
  #mainFile(name, id) {
    return this.#file(`${hex(name, 16)}-${hex(id, 12)}.spool`);
  }

  /** @param {string} name */
  #file(name) {
    return path.join(this.#path, name);
  }
}

module.exports = { RunDirectory, RunFinished };
