package io.cutwatch.probe.internal;

/** What the next writer of a history must know to go on from its last record. */
public class WriterState {
  /** Lamport time. While {@link #dropping}, this and the position run ahead of the records. */
  public long time;

  public long position;
  public long wall;

  /** PEER records written. */
  public int peers;

  /** FLAG records written. */
  public int flags;

  /** A GAP has been written and its SKIP has not. */
  public boolean dropping;

  /** An unreadable stamp lies in this process's past. */
  public boolean tainted;

  /** The last record closes or seals the history. */
  public boolean ended;

  public WriterState() {}

  WriterState(WriterState other) {
    time = other.time;
    position = other.position;
    wall = other.wall;
    peers = other.peers;
    flags = other.flags;
    dropping = other.dropping;
    tainted = other.tainted;
    ended = other.ended;
  }
}
