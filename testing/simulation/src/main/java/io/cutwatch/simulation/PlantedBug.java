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
  SPOOL_KNOWN_BY_NAME
}
