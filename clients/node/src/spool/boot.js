const { hashName } = require("../format/hash");
const { bootMicros } = require("./clock");
const { fs } = require("./files");
const { At } = require("./image");

const BOOT_ID_FILE = "/proc/sys/kernel/random/boot_id";
const SAME_START_MILLIS = 1000;

/** What tells this boot of the host from earlier ones. */
class Boot {
  id = fs.readFileSync(BOOT_ID_FILE, "utf8").trim();
  /** A container has mounted an id of its own over the kernel's. */
  isContainers = fs.statSync(BOOT_ID_FILE).dev !== fs.statSync("/proc").dev;
  startMicros = bootMicros();

  /** @param {import("./image").Image} image */
  hasWritten(image) {
    if (image.text(At.BOOT_ID) === this.id || image.bytes.readBigUInt64LE(At.SEEN_IN_BOOT) === hashName(this.id)) {
      return true;
    }
    const apart = Math.abs(image.load(At.BOOTED) - this.startMicros / 1000);
    return (this.isContainers || image.isSet(At.CONTAINERS_BOOT)) && apart <= SAME_START_MILLIS;
  }

  /** @param {string} root */
  provenance(root) {
    const { dev, ino } = fs.statSync(root, { bigint: true });
    const host = hashName(`${BigInt.asUintN(64, dev)} ${BigInt.asUintN(64, ino)}`);
    return [hashName(this.id), host, BigInt(this.startMicros)].map((number) => BigInt.asIntN(64, number));
  }
}

module.exports = { Boot };
