package io.cutwatch.api;

/**
 * Something that will never arrive.
 *
 * @param name a history's id, a process's name or a host's name
 */
public record Abandon(Kind kind, String name) {
  /** What the name stands for. */
  public enum Kind {
    /** The rest of one history. */
    HISTORY,
    /** The rest of each history of a process, or the process itself if it never appeared. */
    PROCESS,
    /** A host's list of its histories. */
    HOST
  }
}
