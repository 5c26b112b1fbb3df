package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.StoredLengths;
import io.cutwatch.model.RunFacts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a checker how much the cluster has of the histories that are lost. It asks again for as
 * long as the checker lacks some of that, since copies can go too. For the checker's thread alone.
 */
final class LossSurvey {
  static final long AGAIN_NANOS = Duration.ofSeconds(1).toNanos();

  private final Checker checker;
  private final Supplier<CompletableFuture<StoredLengths>> stores;
  private @Nullable CompletableFuture<StoredLengths> asked;
  private long answeredNanos;
  private int losses;
  private boolean allListed;
  private boolean open;

  LossSurvey(Checker checker, Supplier<CompletableFuture<StoredLengths>> stores) {
    this.checker = checker;
    this.stores = stores;
  }

  /** Call before the checker takes a step with these facts. */
  void factsChanged(RunFacts facts) {
    // A loss that names no history takes effect once every host has spoken.
    boolean listed = facts.hasEveryList();
    if (facts.losses().size() > losses || (losses > 0 && listed != allListed)) {
      checker.storesHold(StoredLengths.UNKNOWN);
      asked = stores.get();
      open = true;
    }
    losses = facts.losses().size();
    allListed = listed;
  }

  void step(long nowNanos) {
    if (asked != null && asked.isDone()) {
      checker.storesHold(asked.join());
      asked = null;
      answeredNanos = nowNanos;
    } else if (open && asked == null && nowNanos - answeredNanos >= AGAIN_NANOS) {
      open = checker.lacksLostHistory();
      asked = open ? stores.get() : null;
    }
  }

  /** Whether the survey may have to ask again, so that its checker must not rest. */
  boolean isOpen() {
    return open;
  }
}
