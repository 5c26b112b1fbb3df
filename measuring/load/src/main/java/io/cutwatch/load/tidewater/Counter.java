package io.cutwatch.load.tidewater;

/** What a worker counts, over all of its processes, from its start. */
public enum Counter {
  /** Messages handed to their receivers. */
  DELIVERED,
  /** Messages that were due but never sent, because the machine could not keep up. */
  SHED,
  /** The service's own bytes in delivered messages. */
  PAYLOAD_BYTES,
  /** The bytes of their stamps. */
  STAMP_BYTES,
  SOCKET_WRITES,
  FLAG_CHANGES,
  LOCK_CHANGES,
  /** Accounts locked for the first time: the keys of the watches on locks. */
  ACCOUNTS_LOCKED,
  /** The OS's account of the whole JVM. */
  CPU_MICROS
}
