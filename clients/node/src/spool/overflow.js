const { crc32 } = require("node:zlib");
const { attempt, fs, withFile } = require("./files");
const { At, BLOCK_BYTES } = require("./image");

const BLOCKS_IN_A_FILE = 128;
const CHECKSUM_BYTES = 8;
/** What a checksum covers before the block: the history's id, and the block's number. */
const PLACE_BYTES = 16;
const spare = Buffer.alloc(PLACE_BYTES + BLOCK_BYTES + CHECKSUM_BYTES);

/**
 * Copies the full blocks that are not released to overflow files. If the disk refuses, the slots
 * fill up and the history gets a gap.
 * @param {import("./image").Image} image
 * @param {string} mainFile
 */
function spill(image, mainFile) {
  const end = Math.floor(image.length() / BLOCK_BYTES);
  for (let block = image.firstKeptBlock(); block < end; block = image.firstKeptBlock()) {
    if (!attempt(() => writeBlock(image, mainFile, block))) {
      return;
    }
    image.store(At.SPILLED, (block + 1) * BLOCK_BYTES);
  }
}

/**
 * @param {import("./image").Image} image
 * @param {string} mainFile
 * @param {number} block
 */
function writeBlock(image, mainFile, block) {
  const sizeOf = (/** @type {number} */ each) => BLOCK_BYTES + (image.hasChecksum(each) ? CHECKSUM_BYTES : 0);
  const checked = PLACE_BYTES + BLOCK_BYTES;
  image.bytes.copy(spare, 0, At.ID, At.ID + 8);
  spare.writeBigUInt64LE(BigInt(block), 8);
  image.bytes.copy(spare, PLACE_BYTES, image.offsetOf(block), image.offsetOf(block) + BLOCK_BYTES);
  spare.writeUInt32LE(crc32(spare.subarray(0, checked)), checked);
  spare.writeUInt32LE(1, checked + 4);

  const before = block % BLOCKS_IN_A_FILE;
  const file = `${mainFile}.${Math.floor(block / BLOCKS_IN_A_FILE)}`;
  return withFile(file, fs.constants.O_WRONLY | fs.constants.O_CREAT, (descriptor) => {
    // Nothing behind a hole can be shipped, so a backlog that has been truncated is as a full disk.
    const isTruncated = fs.fstatSync(descriptor).size < before * sizeOf(block - 1);
    if (isTruncated && image.load(At.RELEASED) < block * BLOCK_BYTES) {
      return false;
    }
    return fs.writeSync(descriptor, spare, PLACE_BYTES, sizeOf(block), before * sizeOf(block)) === sizeOf(block);
  });
}

module.exports = { spill };
