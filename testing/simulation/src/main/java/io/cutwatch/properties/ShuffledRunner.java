package io.cutwatch.properties;

import io.cutwatch.checker.TaskRunner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Divides a checker's work a seeded number of ways, and runs its tasks in a seeded order. */
public final class ShuffledRunner implements TaskRunner {
  private final Random random;
  private final int parallelism;

  public ShuffledRunner(long seed) {
    random = new Random(seed);
    parallelism = 1 + random.nextInt(3);
  }

  public ShuffledRunner(long seed, int parallelism) {
    random = new Random(seed);
    this.parallelism = parallelism;
  }

  @Override
  public int parallelism() {
    return parallelism;
  }

  @Override
  public boolean encodesAhead(boolean isBehind) {
    return isBehind || random.nextInt(3) == 0;
  }

  @Override
  public void runAll(List<? extends Runnable> tasks) {
    List<Runnable> order = new ArrayList<>(tasks);
    Collections.shuffle(order, random);
    order.forEach(Runnable::run);
  }
}
