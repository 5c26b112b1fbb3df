package io.cutwatch.model;

import java.util.List;

/**
 * Why a run's checking is behind. It is advice for people, and decides no verdict.
 *
 * @param names a few of the late processes, or of the slow watches
 * @param millis for how long it has been behind
 */
public record Holdup(Cause cause, List<String> names, long millis) {
  public static final int MAX_NAMES = 3;

  /** What a user would have to look at. */
  public enum Cause {
    /** Some history is late. With no names it has come, and is being checked. */
    HOST,
    /** The history is read in time, but some watches do not get through it. */
    WATCH,
    /** The history comes faster than it is read, and the node has no cores to spare. */
    CPU,

    /** The node has cores to spare, and its checker mostly waits for stored history. */
    STORE,

    /** The node has cores to spare, which the work does not divide among. */
    THREAD
  }

  /** In plain words, with what to do. */
  public String describe() {
    String named = String.join(", ", names);
    return switch (cause) {
      case HOST ->
          names.isEmpty()
              ? "A late host's history has come, and is being checked."
              : "A host is late, with the history of processes such as "
                  + named
                  + ". Look at its shipper.";
      case WATCH -> "The slowest watches are " + named + ". They are costly, in a flood, or new.";
      case CPU -> "History waits to be read. If this lasts, give the nodes more cores.";
      case STORE ->
          "History waits to be fetched, while cores are idle. If this lasts, look at the nodes'"
              + " disks and network.";
      case THREAD ->
          "History waits to be read, while cores are idle. If this lasts, faster cores would help,"
              + " and more would not.";
    };
  }
}
