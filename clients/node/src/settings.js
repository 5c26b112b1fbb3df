const os = require("node:os");
const path = require("node:path");
const { hashName, hex } = require("./format/hash");
const { MAX_TEXT_BYTES, storable } = require("./format/text");
const { nfc } = require("./format/unicode13");

const DEFAULT_SPOOL_LIMIT = 2 ** 30;
const LEAST_SPOOL_LIMIT = 16 * 2 ** 10;

/** @typedef {{run: string, process: string, spool: string, spoolLimit: number}} RunSettings */

/**
 * Fills in what the options leave out, from the environment. Gives null if there is no run.
 * @param {string | undefined} name
 * @param {import("../index").Options} options
 * @returns {RunSettings | null}
 */
function settingsOf(name, options) {
  const { env } = process;
  const run = options.run || env.CUTWATCH_RUN;
  if (!run) {
    return null;
  }
  if (process.platform !== "linux" || !["x64", "arm64"].includes(process.arch)) {
    throw new Error("the Node.js probe records only on Linux, on x64 or arm64");
  }
  if (env.CUTWATCH_STAMPS && env.CUTWATCH_STAMPS.toLowerCase() !== "direct") {
    throw new Error(`the Node.js probe has only direct stamps, and CUTWATCH_STAMPS is "${env.CUTWATCH_STAMPS}"`);
  }
  const spoolLimit = options.spoolLimit ?? bytesIn(env.CUTWATCH_SPOOL_LIMIT);
  if (!(spoolLimit >= LEAST_SPOOL_LIMIT)) {
    throw new Error(`the spool limit must be at least ${LEAST_SPOOL_LIMIT} bytes, not ${spoolLimit}`);
  }
  return {
    run: checkedName("run", run),
    process: checkedName("process", name ?? (env.CUTWATCH_PROCESS || nameOfProgram())),
    spool: options.spool || env.CUTWATCH_SPOOL || path.join(os.homedir(), ".cutwatch", "spool"),
    spoolLimit,
  };
}

/** @param {string | undefined} text */
function bytesIn(text) {
  if (!text) {
    return DEFAULT_SPOOL_LIMIT;
  }
  const size = /^(\d+)(?: ?([kmg])(?:i?b)?)?$/.exec(text.toLowerCase());
  if (!size) {
    throw new Error(`CUTWATCH_SPOOL_LIMIT is a size such as 65536, 64M or 2G, not "${text}"`);
  }
  return Number(size[1]) * 1024 ** [undefined, "k", "m", "g"].indexOf(size[2]);
}

/** A restart keeps it, and another program whose script has the same name does not share it. */
function nameOfProgram() {
  const digest = hashName([os.hostname(), process.cwd(), ...process.argv].join("\0"));
  return `${path.parse(process.argv[1] ?? "node").name}-${hex(digest, 16).slice(0, 6)}`;
}

/**
 * @param {string} what
 * @param {string} name
 */
function checkedName(what, name) {
  if (typeof name !== "string" || name === "" || storable(name) !== nfc(name)) {
    throw new Error(`a ${what}'s name must be 1 to ${MAX_TEXT_BYTES} bytes of valid Unicode`);
  }
  return nfc(name);
}

module.exports = { settingsOf };
