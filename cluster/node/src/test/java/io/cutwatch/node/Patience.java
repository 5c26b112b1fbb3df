package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** How tests wait for a node. */
public final class Patience {
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private Patience() {}

  public static void eventually(String what, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - start)
          .as("waiting until " + what)
          .isLessThan(PATIENCE.toNanos());
      LockSupport.parkNanos(Duration.ofMillis(25).toNanos());
    }
  }
}
