package io.cutwatch.simulation;

/** Bugs that the fakes can put into the system, to show that the simulation finds them. */
enum PlantedBug {
  NONE,

  /** A file's sync returns before its bytes are safe, so stores confirm too early. */
  CONFIRM_BEFORE_SYNC,

  /** A directory's sync does nothing, so new files may vanish. */
  UNSYNCED_DIRECTORY,

  /** The ledger confirms detections before they are safe, so a checkpoint gets ahead of them. */
  CHECKPOINT_AHEAD_OF_DETECTION,

  /** The spool of a dead process looks alive, so it is sighted after its death. */
  SIGHTING_OF_THE_DEAD,

  /** Every spool has the same id, so a replacement vouches for the host whose name it has. */
  SPOOL_KNOWN_BY_NAME,

  /** The ledger ends a leave whenever it is asked to. */
  LEAVE_WITHOUT_EVIDENCE,

  /** Reads come from a cache that hides damage, so a store verifies bytes that its disk lacks. */
  READ_BACK_FROM_CACHE,

  /** A store's word of an earlier round counts until it gives another. */
  WORD_OUTLIVES_ITS_ROUND,

  /** Hosts report no lengths, so a leave goes by what the stores remember. */
  HOSTS_REPORT_NOTHING,

  /** What is given up is worked out without one of the nodes that answer. */
  SURVEY_SKIPS_A_NODE,

  /** The ledger is not told the nodes' zones, so two stores of one zone confirm bytes. */
  ZONES_IGNORED
}
