// The system calls that Node.js lacks, as on 64-bit Linux.

const { getSystemErrorName } = require("node:util");
const koffi = require("koffi");

const libc = koffi.load(null);
const clockGettime = libc.func("int clock_gettime(int, void *)");
const fcntl = libc.func("int fcntl(int, int, ...)");
const ioctl = libc.func("int ioctl(int, unsigned long, ...)");
const mmap = libc.func("void *mmap(void *, size_t, int, int, int, long)");
const munmap = libc.func("int munmap(void *, size_t)");
const fallocate = libc.func("int fallocate(int, int, long, long)");
const socket = libc.func("int socket(int, int, int)");
const connect = libc.func("int connect(int, void *, unsigned int)");
const close = libc.func("int close(int)");

const Clock = { WALL: 0, MONOTONIC: 1 };
const Lock = { SHARED: 0, EXCLUSIVE: 1, NONE: 2 };
/** F_SETLK and F_OFD_SETLK: whether a lock belongs to the process or to the open file. */
const LockHolder = { PROCESS: 6, OPEN_FILE: 37 };
const [PROT_NONE, PROT_READ_WRITE, MAP_SHARED, MAP_FAILED] = [0, 3, 1, 2n ** 64n - 1n];
const [AF_UNIX, SOCK_STREAM, SOCK_NONBLOCK, SOCK_CLOEXEC] = [1, 1, 0o4000, 0o2000000];
const [GET_ATTRIBUTES, SET_ATTRIBUTES] = [0x80086601, 0x40086602];

const timespec = new Uint32Array(4);

/**
 * `Date` has only milliseconds, `performance` does not follow a clock that is set, and tests replace both.
 * @param {number} clock
 */
function readMicros(clock) {
  clockGettime(clock, timespec);
  return timespec[0] * 1e6 + Math.floor(timespec[2] / 1000);
}

function lastError() {
  return getSystemErrorName(-koffi.errno());
}

/**
 * Returns whether it succeeded. It never waits.
 * @param {number} descriptor
 * @param {number} holder
 * @param {number} byte
 * @param {number} kind
 */
function setLock(descriptor, holder, byte, kind) {
  const typeStartLengthAndPid = BigInt64Array.of(BigInt(kind), BigInt(byte), 1n, 0n);
  return fcntl(descriptor, holder, "void *", typeStartLengthAndPid) === 0;
}

/**
 * Nothing may touch the bytes after `unmap`.
 * @param {number} descriptor
 * @param {number} size
 * @param {boolean} accessible
 * @returns {{bytes: ArrayBuffer, unmap: () => void}}
 */
function map(descriptor, size, accessible) {
  const address = mmap(null, size, accessible ? PROT_READ_WRITE : PROT_NONE, MAP_SHARED, descriptor, 0);
  if (address === MAP_FAILED) {
    const code = lastError();
    throw Object.assign(new Error(`${code}: cannot map a file of the spool`), { code });
  }
  return { bytes: koffi.view(address, size), unmap: () => munmap(address, size) };
}

/**
 * Returns whether it succeeded.
 * @param {number} descriptor
 * @param {number} mode
 * @param {number} size
 */
function allocate(descriptor, mode, size) {
  return fallocate(descriptor, mode, 0, size) === 0;
}

/**
 * Those of `chattr`, or 0 if the file system has none.
 * @param {number} descriptor
 */
function attributes(descriptor) {
  const bits = new Uint32Array(2);
  ioctl(descriptor, GET_ATTRIBUTES, "void *", bits);
  return bits[0];
}

/**
 * @param {number} descriptor
 * @param {number} bit which a file system may refuse
 */
function addAttribute(descriptor, bit) {
  ioctl(descriptor, SET_ATTRIBUTES, "void *", Uint32Array.of(attributes(descriptor) | bit, 0));
}

/**
 * Connects to a Unix socket, without waiting, and hangs up. Returns the name of the error, or null.
 * @param {string} path
 */
function knock(path) {
  const address = Buffer.concat([Buffer.of(AF_UNIX, 0), Buffer.from(`${path}\0`)]);
  const caller = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const error = caller >= 0 && connect(caller, address, address.length) === 0 ? null : lastError();
  close(caller);
  return error;
}

module.exports = { Clock, Lock, LockHolder, addAttribute, allocate, attributes, knock, map, readMicros, setLock };
