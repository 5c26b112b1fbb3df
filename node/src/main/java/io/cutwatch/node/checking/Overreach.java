package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.StoredLengths;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, after each loss, whether a lane knows of history that no store has any more. Such a
 * lane would wait for ever to hear of it again. For the lane's thread alone.
 */
final class Overreach {
  /** The lane must start afresh. */
  static final class Found extends RuntimeException {
    private static final long serialVersionUID = 1;

    Found() {
      super("every copy of some history that it had checked is gone");
    }
  }

  /** A store that has just restarted has yet to learn again how much is confirmed. */
  private static final int CENSUSES = 4;

  private final Worker.Setting setting;
  private final String run;
  private @Nullable Checker lane;
  private long lookedNanos = System.nanoTime();
  private int losses;

  /** What the lane had read at the last loss, and no store has been seen to hold since. */
  private Map<Long, Long> unseen = Map.of();

  private @Nullable CompletableFuture<StoredLengths> census;
  private int censusesLeft;

  Overreach(Worker.Setting setting, String run) {
    this.setting = setting;
    this.run = run;
  }

  void lookAfter(Checker checker) {
    lane = checker;
  }

  /**
   * Call often, even while the lane waits for an answer.
   *
   * @throws Found if it does
   */
  void check() {
    long nowNanos = System.nanoTime();
    if (lane == null || nowNanos - lookedNanos < LossSurvey.AGAIN_NANOS) {
      return;
    }
    lookedNanos = nowNanos;
    if (census != null && census.isDone()) {
      compareWith(census.join());
      census = null;
    }
    int known =
        setting.ledger().view().findRun(run).map(it -> it.facts().losses().size()).orElse(0);
    if (known > losses) {
      losses = known;
      unseen = lane.lengthsRead();
      censusesLeft = CENSUSES;
    }
    if (census == null && !unseen.isEmpty()) {
      census = StoreCensus.take(setting.cluster(), run);
    }
  }

  private void compareWith(StoredLengths stored) {
    unseen
        .entrySet()
        .removeIf(it -> stored.byHistory().getOrDefault(it.getKey(), 0L) >= it.getValue());
    if (unseen.keySet().stream().anyMatch(stored.isCertain()::test) && --censusesLeft == 0) {
      throw new Found();
    }
  }
}
