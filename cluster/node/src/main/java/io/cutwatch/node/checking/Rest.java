package io.cutwatch.node.checking;

import io.cutwatch.watch.ConditionParser;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a job that has given its memory back asks for it again. News ends a rest at once. A
 * sighting can decide a match too, so sightings end it after a pause.
 *
 * <p>A job whose watches waited would take memory from busy runs. So it comes back only for input
 * that is pressing, or for room, which it asks idle runs to make.
 */
final class Rest {
  private static final long LEAST_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MOST_PAUSE_NANOS = Duration.ofMinutes(5).toNanos();

  /** With FOR, a match may come however long nothing has happened. */
  private static final long MOST_TIMED_PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  /** For so much longer, it lets those that wait for memory go first. */
  private static final long DEFERENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long DEFERENCE_POLL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long ROOM_POLL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Inbox inbox;
  private final Feed feed;
  private final MemoryAccount.Grant memory;
  private long beganNanos;
  private long pauseEndNanos;
  private boolean timed;

  /** Null unless some watches waited as the rest began. */
  private @Nullable BooleanSupplier roomForMore;

  /** More of those watches would fit if no other run had memory. */
  private boolean othersAreInTheWay;

  /** How much news it had been through when no other run last kept a watch waiting. */
  private long newsChecked = -1;

  Rest(Inbox inbox, Feed feed, MemoryAccount.Grant memory) {
    this.inbox = inbox;
    this.feed = feed;
    this.memory = memory;
  }

  void checkerIsLevel(boolean watchesWait) {
    othersAreInTheWay = watchesWait && memory.couldHaveMoreAlone();
    if (!othersAreInTheWay) {
      newsChecked = feed.newsCount();
    }
  }

  void begin(boolean watchesWait, long nowNanos) {
    boolean sighted = feed.quietNanos(nowNanos) < LEAST_PAUSE_NANOS;
    long pauseNanos = Math.max(LEAST_PAUSE_NANOS, feed.sinceNewsNanos(nowNanos) / 4);
    timed = hasTimedWatch();
    long mostNanos = timed ? MOST_TIMED_PAUSE_NANOS : MOST_PAUSE_NANOS;
    pauseEndNanos =
        sighted ? nowNanos + Math.min(pauseNanos, mostNanos) : nowNanos - DEFERENCE_NANOS;
    beganNanos = nowNanos;
    roomForMore = watchesWait ? memory.roomForMore() : null;
  }

  private boolean hasTimedWatch() {
    return inbox.watches().stream()
        .anyMatch(watch -> ConditionParser.parse(watch.spec().condition()).forMicros() != null);
  }

  /** Whether a checker that has rested may have something to report. */
  boolean isPressing() {
    return inbox.hasNews() || timed;
  }

  /** How soon to ask again, or 0 if the rest is over. */
  long leftNanos(long nowNanos) {
    long byInputNanos = leftByInputNanos(nowNanos);
    if (roomForMore == null) {
      return byInputNanos;
    }
    boolean inputIsDue = byInputNanos == 0;
    memory.covet(othersAreInTheWay && (inputIsDue || newsChecked != feed.newsCount()));
    boolean over =
        (inputIsDue && isPressing())
            || nowNanos - beganNanos >= MOST_PAUSE_NANOS
            || roomForMore.getAsBoolean();
    return over ? 0 : ROOM_POLL_NANOS;
  }

  private long leftByInputNanos(long nowNanos) {
    if (!inbox.hasInput()) {
      return Agent.UNTIL_WOKEN;
    }
    long leftNanos = pauseEndNanos - nowNanos;
    if (inbox.hasNews() || leftNanos <= -DEFERENCE_NANOS) {
      return 0;
    }
    if (leftNanos > 0) {
      return leftNanos;
    }
    return memory.isCoveted() ? DEFERENCE_POLL_NANOS : 0;
  }

  /** It may be called at any time. */
  void end() {
    memory.covet(false);
  }
}
