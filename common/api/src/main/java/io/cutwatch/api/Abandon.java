package io.cutwatch.api;

import io.cutwatch.model.BadInputException;

/**
 * Something that will never arrive.
 *
 * @param name a history's id, a process's name or a host's name
 */
public record Abandon(Kind kind, String name) {
  public Abandon {
    if (kind == null || name == null) {
      throw new BadInputException("to abandon something, give its kind and its name");
    }
  }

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
