package io.cutwatch.simulation;

/** What a seed's faults are about. */
enum Story {
  /** Faults of every kind, of which few destroy data. At most one node joins, and one leaves. */
  ANY_FAULT,

  /** The same, while shares are split and snapshots pass from node to node. */
  SPREADING,

  /** The same for a longer run with a retention, whose shares are split in half of the seeds. */
  TRIMMING,

  /** The same with {@link Errands}, which the run gives up at once, and forgets a few at a time. */
  FORGETTING,

  /** Members keep joining and leaving, dead or alive, while disks fail and hosts are lost. */
  CHANGING_MEMBERS,

  /**
   * Up to nine nodes, mostly in zones. Holders and zones fall silent for long, and other faults and
   * leaves strike while stand-ins hand over.
   */
  SILENT_HOLDERS;

  boolean isGeneral() {
    return this == ANY_FAULT || this == SPREADING || isLong();
  }

  boolean isLong() {
    return this == TRIMMING || this == FORGETTING;
  }
}
