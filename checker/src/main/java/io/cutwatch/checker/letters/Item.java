package io.cutwatch.checker.letters;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/**
 * What lanes and indexers write to each other. A letter starts with its session and its number
 * there. An indexer's goes on with how many letters it has had, and with news of its numbering.
 * Then come items, each a kind and its fields.
 */
public enum Item {
  /** From a lane: an interest, which takes the next number. */
  INTEREST,

  /**
   * From a lane: ticket, history, the time to start after, how much further it must have been read,
   * interest, most events, and whether any progress will do. One EVENTS or LAGGING follows, once
   * there is something to say.
   */
  FOLLOW,

  /** From a lane: ticket, {@link Topic}, base time, and questions. One ANSWERS follows at once. */
  QUESTIONS,

  /** From a lane: send the outlines whose counts have changed. */
  RECOUNT,

  /** From either: a time of the lane's, which the indexer sends back as news. */
  PING,

  /** From a lane: the run has finished, so from now on tell of every change. */
  CLOSING,

  /** From an indexer: timeline, whether every HEARD from its records has been sent, outline. */
  OUTLINE,

  /** From an indexer: a time of a history that some record refers to. Only after CLOSING. */
  HEARD,

  /** From an indexer: every outline has been sent once; and whether that was after CLOSING. */
  SURVEYED,

  /** From an indexer: ticket, timeline, start, events, their reach, whether more wait, progress. */
  EVENTS,

  /** From an indexer: a ticket, for a history that it cannot serve as far as is needed. */
  LAGGING,

  /**
   * From an indexer, alone in its letter: ticket; for each question whether it is answered, and
   * how; then what they heard by direct stamps, and by vector stamps.
   */
  ANSWERS;

  private static final Item[] ALL = values();

  @SuppressWarnings("EnumOrdinal") // A letter of another version is refused.
  public Saver begin(Saver out) {
    return out.put(ordinal());
  }

  public static Item read(Loader in) {
    return ALL[in.nextInt()];
  }
}
