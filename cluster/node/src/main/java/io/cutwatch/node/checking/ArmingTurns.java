package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.match.pattern.Assignment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps as many of a job's ended armings in its checker as have room. History of an arming's time
 * may come at any moment, so none is ever done with; but one that is out takes no heap, and can be
 * checked afresh. Those that are out therefore take turns, in a round after any new input.
 */
final class ArmingTurns {
  /** A turn replaces this part of the room, so that it holds up no watch for long. */
  private static final int TURN_DIVISOR = 8;

  /** In a live run an arming may never settle, since history keeps coming. */
  private static final long TURN_NANOS = Duration.ofMillis(500).toNanos();

  private static final long LEAST_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A round reads the history again, so the next waits this many times as long as it took. */
  private static final int PAUSE_FACTOR = 4;

  /** An ended arming, and its size in the terms of {@link WatchSizes}. */
  record Ended(Assignment share, long terms) {}

  private final Checker checker;
  private final Outbox outbox;
  private Map<String, Ended> armings = Map.of();
  private long room;

  /** Each arming is in one of these three, by its key. Those that came in first go out first. */
  private final Set<String> present = new LinkedHashSet<>();

  private final Deque<String> due = new ArrayDeque<>();
  private final Deque<String> served = new ArrayDeque<>();
  private long presentTerms;

  /** The checker's version as the latest round began. */
  private long roundVersion = -1;

  /** Some arming of that round went out before it had settled. */
  private boolean cutShort;

  private @Nullable Long roundBeganNanos;
  private @Nullable Long levelSinceNanos;
  private @Nullable Long nextRoundNanos;

  ArmingTurns(Checker checker, Outbox outbox) {
    this.checker = checker;
    this.outbox = outbox;
  }

  /**
   * Goes by these armings from now on; the checker has no others. One that is new is the first to
   * get a turn.
   */
  void follow(List<Ended> latest, long roomTerms) {
    Map<String, Ended> before = armings;
    armings = new LinkedHashMap<>();
    latest.forEach(each -> armings.put(each.share().key(), each));
    present.retainAll(armings.keySet());
    due.retainAll(armings.keySet());
    served.retainAll(armings.keySet());
    for (String key : armings.keySet()) {
      if (outbox.isOpen(key)) {
        present.add(key);
      } else if (!before.containsKey(key)) {
        due.addFirst(key);
      }
    }
    presentTerms = present.stream().mapToLong(this::termsOf).sum();
    resize(roomTerms);
  }

  /** One arming stays however little room there is, or none might ever be checked. */
  void resize(long roomTerms) {
    room = roomTerms;
    while (presentTerms > room && present.size() > 1) {
      due.add(takeOutOldest());
    }
  }

  /** Call after a step of the checker. Returns whether it has been given more to do. */
  boolean step(boolean finished, long nowNanos) {
    if (due.isEmpty() && served.isEmpty()) {
      return false;
    }
    if (due.isEmpty()) {
      reviewRound(finished, nowNanos);
    }
    if (!due.isEmpty() && !fits(due.element()) && isTurnOver(nowNanos)) {
      makeRoom();
    }
    return bringIn(due) || bringIn(served);
  }

  /** Whether every arming that is out has been through all that the checker has. */
  boolean isIdle() {
    return due.isEmpty() && (served.isEmpty() || isRoundCurrent());
  }

  private boolean isRoundCurrent() {
    return !cutShort && roundVersion == checker.version();
  }

  private void reviewRound(boolean finished, long nowNanos) {
    if (nextRoundNanos == null) {
      long tookNanos = roundBeganNanos == null ? 0 : nowNanos - roundBeganNanos;
      nextRoundNanos = nowNanos + Math.max(LEAST_PAUSE_NANOS, PAUSE_FACTOR * tookNanos);
    }
    boolean verdictWaits = finished && roundVersion != checker.version();
    if (!isRoundCurrent() && (verdictWaits || nowNanos - nextRoundNanos >= 0)) {
      roundVersion = checker.version();
      cutShort = false;
      roundBeganNanos = nowNanos;
      nextRoundNanos = null;
      due.addAll(served);
      served.clear();
    }
  }

  private boolean isTurnOver(long nowNanos) {
    if (outbox.isFlooded()) {
      return false;
    }
    if (present.stream().allMatch(checker::isSettled)) {
      return true;
    }
    if (!checker.isLevel()) {
      return false;
    }
    levelSinceNanos = levelSinceNanos == null ? nowNanos : levelSinceNanos;
    boolean overdue = nowNanos - levelSinceNanos >= TURN_NANOS;
    cutShort |= overdue;
    return overdue;
  }

  private void makeRoom() {
    long wanted = 0;
    for (var each = due.iterator(); each.hasNext() && wanted <= room / TURN_DIVISOR; ) {
      wanted += termsOf(each.next());
    }
    while (presentTerms + wanted > room && !present.isEmpty()) {
      served.add(takeOutOldest());
    }
  }

  private boolean bringIn(Deque<String> queue) {
    long before = presentTerms;
    while (!queue.isEmpty()
        && fits(queue.element())
        && presentTerms - before <= room / TURN_DIVISOR) {
      Ended next = ended(queue.remove());
      outbox.open(next.share().key(), next.share().arming().id());
      checker.addWatch(next.share());
      present.add(next.share().key());
      presentTerms += next.terms();
      levelSinceNanos = null;
    }
    return presentTerms > before;
  }

  private boolean fits(String key) {
    return present.isEmpty() || presentTerms + termsOf(key) <= room;
  }

  private String takeOutOldest() {
    String key = present.iterator().next();
    present.remove(key);
    presentTerms -= termsOf(key);
    checker.removeWatch(key);
    outbox.retire(key);
    return key;
  }

  private long termsOf(String key) {
    return ended(key).terms();
  }

  private Ended ended(String key) {
    return Objects.requireNonNull(armings.get(key), key);
  }
}
