const { randomUUID } = require("node:crypto");
// Taken now, since a test of the program may replace them.
const fs = { ...require("node:fs") };
const path = require("node:path");
const { addAttribute } = require("./libc");

const FILE_MODE = 0o600;
const DIRECTORY_MODE = 0o700;
/** On Btrfs, a store to a mapped page otherwise needs a new block, and on a full disk it raises SIGBUS. */
const NO_COPY_ON_WRITE = 0x800000;

/**
 * The name of a system call's error, such as ENOENT. Any other error is thrown on.
 * @param {unknown} error
 */
function codeOf(error) {
  const { code } = /** @type {NodeJS.ErrnoException} */ (error);
  if (code === undefined) {
    throw error;
  }
  return code;
}

/**
 * Gives undefined if a system call fails.
 * @template T
 * @param {() => T} action
 */
function attempt(action) {
  try {
    return action();
  } catch (error) {
    codeOf(error);
    return undefined;
  }
}

/**
 * Gives undefined if a file is missing.
 * @template T
 * @param {() => T} action
 */
function ifPresent(action) {
  try {
    return action();
  } catch (error) {
    if (codeOf(error) !== "ENOENT") {
      throw error;
    }
    return undefined;
  }
}

/**
 * @template T
 * @param {string} file
 * @param {string | number} flags
 * @param {(descriptor: number) => T} use
 */
function withFile(file, flags, use) {
  const descriptor = fs.openSync(file, flags, FILE_MODE);
  try {
    return use(descriptor);
  } finally {
    fs.closeSync(descriptor);
  }
}

/**
 * Creates the file if it is missing.
 * @param {string} file
 * @param {Uint8Array | string} content
 */
function appendTo(file, content) {
  fs.appendFileSync(file, content, { mode: FILE_MODE });
}

/** @param {string} directory */
function makeDirectory(directory) {
  fs.mkdirSync(directory, { recursive: true, mode: DIRECTORY_MODE });
}

/** @param {string} file or a directory */
function sync(file) {
  withFile(file, "r", fs.fsyncSync);
}

/** @param {string} file */
function draftBeside(file) {
  return path.join(path.dirname(file), `${randomUUID()}.draft`);
}

/**
 * Makes a file appear whole or not at all.
 * @param {string} file
 * @param {Uint8Array | string} content
 */
function writeDurably(file, content) {
  const draft = draftBeside(file);
  try {
    withFile(draft, "wx", (descriptor) => addAttribute(descriptor, NO_COPY_ON_WRITE));
    finishAndMove(draft, content, file);
  } finally {
    fs.rmSync(draft, { force: true });
  }
}

/**
 * @param {string} draft
 * @param {Uint8Array | string} rest
 * @param {string} file
 */
function finishAndMove(draft, rest, file) {
  withFile(draft, fs.constants.O_WRONLY | fs.constants.O_APPEND, (descriptor) => {
    fs.writeFileSync(descriptor, rest);
    fs.fsyncSync(descriptor);
  });
  fs.renameSync(draft, file);
  sync(path.dirname(file));
}

module.exports = {
  FILE_MODE,
  NO_COPY_ON_WRITE,
  appendTo,
  attempt,
  codeOf,
  draftBeside,
  finishAndMove,
  fs,
  ifPresent,
  makeDirectory,
  sync,
  withFile,
  writeDurably,
};
