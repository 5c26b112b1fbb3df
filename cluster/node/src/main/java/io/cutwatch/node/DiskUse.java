package io.cutwatch.node;

/** What a node tells others of its disk. */
public interface DiskUse {
  long freeBytes();

  /** Of its checkers' scratch files and snapshots. */
  long checkerBytes();
}
