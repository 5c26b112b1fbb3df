package io.cutwatch.benchmarks.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Enters {@link TokenChecker}s in a race, each on a thread of its own. */
final class TokenRing {
  private static final long PATIENCE_NANOS = 200_000_000;

  /** A longer slice of a backlog would keep the token waiting. */
  private static final int SHIPMENTS_A_STEP = 4;

  private final Track track;
  private final List<TokenChecker> checkers = new ArrayList<>();
  private final List<Inbox> inboxes = new ArrayList<>();
  private final int[] shipmentsRead;
  private final AtomicInteger stillReading;

  TokenRing(Track track, int count) {
    this.track = track;
    shipmentsRead = new int[count];
    stillReading = new AtomicInteger(count);
    for (int i = 0; i < count; i++) {
      int index = i;
      checkers.add(
          new TokenChecker(track.histories, track.flag, i, count, PATIENCE_NANOS, this::send));
      inboxes.add(new Inbox(track));
      track.enter(() -> step(index));
    }
  }

  private void send(int checker, Token token) {
    inboxes.get(checker).post(() -> checkers.get(checker).receive(token));
  }

  private void step(int index) {
    TokenChecker checker = checkers.get(index);
    boolean idle = shipmentsRead[index] == track.shipped();
    inboxes.get(index).deliver(idle ? track.nanosToNextShipment() : 0);
    int through = Math.min(track.shipped(), shipmentsRead[index] + SHIPMENTS_A_STEP);
    if (through > shipmentsRead[index]) {
      shipmentsRead[index] = through;
      checker.read(track.recording.lengths().get(through - 1));
      if (through == track.shipments()) {
        stillReading.decrementAndGet();
      }
    }
    checker.step(track.now());
    if (checker.isDecided()) {
      long nanos = track.now();
      List<Long> answer = checker.answer(checkers);
      // "Never held" also needs every history to have been read.
      if (!answer.isEmpty() || stillReading.get() == 0) {
        track.finish(answer, nanos);
      }
    }
  }
}
