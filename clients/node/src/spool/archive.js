const path = require("node:path");
const { finishAndMove, fs } = require("./files");
const { FILE_BYTES } = require("./image");
const { WriterLock } = require("./lock");

/**
 * Where a shipper puts a main file some time after its process has ended.
 * @param {string} file
 */
function archived(file) {
  const name = path.basename(file);
  return path.join(path.dirname(file), "ended", name.slice(0, 2), name);
}

/**
 * Brings a main file back if it is archived, with all its disk space. The caller holds its lock.
 * @param {string} file
 */
function restore(file) {
  const found = fs.statSync(archived(file), { throwIfNoEntry: false });
  if (found) {
    finishAndMove(archived(file), Buffer.alloc(Math.max(0, FILE_BYTES - found.size)), file);
  }
}

/**
 * For a file that has been marked, since no shipper looks there.
 * @param {string} file
 */
function leaveArchive(file) {
  const lock = fs.existsSync(archived(file)) && WriterLock.acquire(file, "sealer");
  if (lock instanceof WriterLock) {
    try {
      restore(file);
    } finally {
      lock.close();
    }
  }
}

module.exports = { archived, leaveArchive, restore };
