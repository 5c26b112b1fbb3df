package io.cutwatch.node.retention;

import io.cutwatch.node.handover.Remains;
import io.cutwatch.node.handover.RemainsSurvey;
import io.cutwatch.store.bytes.Copy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Has this node's store trim what follows a hole in a lost history, once no node can fill the hole.
 * Those bytes cannot be decoded, so no base ever passes them, and their process may go on writing.
 */
final class LastingHoles {
  private static final long LOOK_EVERY_MICROS = 2_000_000;

  private final Retainer.Parts parts;
  private final Executor background;
  private final Map<Long, Long> holes = new HashMap<>();
  private volatile long nextLookMicros = Long.MIN_VALUE;

  LastingHoles(Retainer.Parts parts, Executor background) {
    this.parts = parts;
    this.background = background;
  }

  void review(String run, long nowMicros) {
    if (nowMicros >= nextLookMicros) {
      nextLookMicros = Long.MAX_VALUE;
      background.execute(
          () -> {
            try {
              look(run);
            } finally {
              nextLookMicros = nowMicros + LOOK_EVERY_MICROS;
            }
          });
    }
  }

  private void look(String run) {
    List<Long> broken =
        parts.store().confirmedCopies(run).stream()
            .filter(copy -> !copy.behindHoles().isEmpty())
            .map(Copy::history)
            .filter(history -> parts.ledger().view().isLost(run, history))
            .toList();
    if (broken.isEmpty()) {
      return;
    }
    Remains remains =
        new RemainsSurvey(parts.ledger().view(), parts.peers()).ofAll(run).orElse(null);
    if (remains != null) {
      broken.forEach(history -> holes.put(history, remains.jointLength(history)));
      parts.store().trimBehind(run, Map.copyOf(holes));
    }
  }
}
