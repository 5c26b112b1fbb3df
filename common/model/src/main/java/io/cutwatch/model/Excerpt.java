package io.cutwatch.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a run around a cut or a near miss. Every {@code time} is a Lamport time. Of things at
 * one time on one lane, receives come first, then the event, then sends, then the cut.
 *
 * @param direct true if {@code messages} are messages; with vector stamps they are only entries of
 *     clocks, which may have come by way of other processes
 * @param lanes the processes with an interval, then those that passed messages between them
 * @param heard what each detailed lane had heard of the others when its interval began
 */
public record Excerpt(boolean direct, List<Lane> lanes, List<Message> messages, List<News> heard) {
  /** The most processes of a cut that are shown with their events and messages. */
  public static final int MAX_DETAILED = 6;

  /**
   * One process.
   *
   * @param cut the time just after which a consistent cut crosses it; null for a near miss
   * @param detailed false if only its interval is given
   * @param events those near its interval's ends and its messages, in order; others lie between
   */
  public record Lane(
      String process,
      String history,
      @Nullable Interval interval,
      @Nullable Long cut,
      boolean detailed,
      List<Event> events) {}

  /**
   * A stretch in which some terms held.
   *
   * @param terms empty if they are no longer known
   * @param start null if they held from the start
   * @param end null if no ending event is known
   */
  public record Interval(List<String> terms, @Nullable Event start, @Nullable Event end) {}

  /**
   * An event of a history.
   *
   * @param what in plain words, such as "raised leader[17]"
   */
  public record Event(
      long time, long position, String what, @Nullable Long micros, @Nullable String note) {
    /** What ends a near miss's interval that was open at an exit or a kill. No history has it. */
    public static final String LIFE_ENDED = "was last alive";

    /** What starts an interval that holds because its process has died. */
    public static final String WENT_DOWN = "went down";
  }

  /** A message between lanes, which are given by their indexes. It has no wall time. */
  public record Message(int from, long sentAt, int to, long receivedAt) {}

  /**
   * What one lane had heard of another.
   *
   * @param event null if it had heard of none of the other's events
   * @param exact false if it may have heard of a later event too
   * @param chain the messages that brought the news, in order; empty if they were not found
   */
  public record News(
      int hearer, int about, @Nullable Event event, boolean exact, List<Message> chain) {}
}
