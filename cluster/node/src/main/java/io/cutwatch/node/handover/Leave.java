package io.cutwatch.node.handover;

import io.cutwatch.ledger.Handover;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Follows a leave in the ledger, and says when to end it or to give up waiting. Safety does not
 * rest on it, since the ledger refuses an end that comes too soon. It only waits for more than the
 * ledger demands: for everyone who answers, and for the third copies.
 */
public final class Leave {
  /** What to do next. */
  public enum State {
    WAITING,
    /** Take its vote, and submit {@code FinishLeave}. */
    READY,
    /** Nothing has moved for a long time. */
    STALLED,
    /** The node has gone already, or has joined again. */
    CALLED_OFF
  }

  private static final Duration ROLL_CALL = Duration.ofSeconds(3);

  /** Longer than it takes to notice a dead link, and to dial again. */
  private static final Duration IDLE = Duration.ofSeconds(8);

  private static final Duration STANDSTILL = Duration.ofSeconds(30);

  private final LedgerView ledger;
  private final String leaver;
  private final Map<String, Long> leastToGo = new HashMap<>();
  private Handover handover;
  private long epochNanos;
  private long movedNanos;

  public Leave(LedgerView ledger, String leaver, long nowNanos) {
    this.ledger = ledger;
    this.leaver = leaver;
    handover = ledger.handover();
    epochNanos = nowNanos;
    movedNanos = nowNanos;
  }

  public State look(long nowNanos) {
    follow(ledger.handover(), nowNanos);
    if (!handover.leaving().contains(leaver)) {
      return State.CALLED_OFF;
    }
    if (handover.permitsRemoval(leaver)
        && (allHaveSpoken() || nowNanos - epochNanos >= ROLL_CALL.toNanos())
        && (laggards().isEmpty() || isIdle(nowNanos))) {
      return State.READY;
    }
    return nowNanos - movedNanos >= STANDSTILL.toNanos() ? State.STALLED : State.WAITING;
  }

  private void follow(Handover next, long nowNanos) {
    boolean moved =
        next.round() != handover.round() || next.unreported().size() < handover.unreported().size();
    if (next.round() != handover.round()) {
      leastToGo.clear();
    }
    for (var each : next.progress().entrySet()) {
      if (each.getValue().bytesToGo() < leastToGo.getOrDefault(each.getKey(), Long.MAX_VALUE)) {
        leastToGo.put(each.getKey(), each.getValue().bytesToGo());
        moved = true;
      }
    }
    movedNanos = moved ? nowNanos : movedNanos;
    epochNanos = next.epoch() == handover.epoch() ? epochNanos : nowNanos;
    handover = next;
  }

  /** Whether nothing has moved for so long that something may be missing for good. */
  public boolean isIdle(long nowNanos) {
    return nowNanos - movedNanos >= IDLE.toNanos();
  }

  private boolean allHaveSpoken() {
    return handover.unreported().isEmpty()
        && handover.recorded().contains(leaver)
        && silent().isEmpty();
  }

  private List<String> silent() {
    return handover.staying().stream()
        .filter(Predicate.not(handover.recorded()::contains))
        .filter(node -> ledger.presence(node) != Presence.ABSENT)
        .toList();
  }

  /** The nodes that stay and have answered, but have not verified all that belongs on them. */
  private List<String> laggards() {
    return handover.staying().stream()
        .filter(handover.recorded()::contains)
        .filter(
            node -> {
              Handover.Progress progress = handover.progress().get(node);
              return progress == null || progress.bytesToGo() > 0;
            })
        .toList();
  }

  /** Why it has stalled, as of the last look. */
  public String obstacle() {
    List<String> causes = new ArrayList<>();
    if (!laggards().isEmpty()) {
      causes.add(laggards() + " cannot fetch, write or read back all that belongs there");
    }
    if (!silent().isEmpty()) {
      causes.add(silent() + " would get some of them, but do not answer");
    }
    if (!handover.knowsLengthsOn(leaver)) {
      causes.add("neither it nor every host has said how much was confirmed");
    }
    return "nothing has moved for " + STANDSTILL.toSeconds() + " s: " + String.join("; ", causes);
  }
}
