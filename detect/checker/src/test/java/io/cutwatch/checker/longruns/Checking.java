package io.cutwatch.checker.longruns;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.util.ArrayList;
import java.util.List;

/** A checker that is fed by a {@link Shipping}, and what it has found. */
final class Checking implements Findings {
  private static final int MAX_STEPS = 100_000;

  final List<Detection> detections = new ArrayList<>();
  final List<Conclusion> conclusions = new ArrayList<>();
  Checker checker;
  long stepNanos = 10_000_000;

  private final Shipping shipping;
  private final Checker.Resources resources;
  private long nowNanos;

  Checking(Shipping shipping, long memoryBytes, TaskRunner runner) {
    this.shipping = shipping;
    resources = new Checker.Resources(shipping, new MemoryPageFile(), memoryBytes, runner);
    checker = Checker.at(Base.START, resources, this);
    checker.factsChanged(shipping.facts(false));
  }

  /** The watch is named by its condition. */
  void watch(String condition) {
    checker.addWatch(new WatchSpec(condition, condition, null));
  }

  void ship(int[] lengths) {
    shipping.ship(lengths, checker::offer, checker::historyGrew);
  }

  void shipAll() {
    shipping.shipAll(checker::offer, checker::historyGrew);
  }

  boolean step() {
    nowNanos += stepNanos;
    return checker.step(nowNanos);
  }

  void catchUp() {
    for (int steps = 0; step(); steps++) {
      assertThat(steps).as("steps without going idle").isLessThan(MAX_STEPS);
    }
  }

  void restoreFromSnapshot() {
    checker = Checker.restore(checker.snapshot().finishAndSync(), Base.START, resources, this);
    shipping.tellLengths(checker::historyGrew);
    checker.factsChanged(shipping.facts(false));
  }

  /** Every actor must have closed. */
  void finish() {
    shipAll();
    checker.factsChanged(shipping.facts(true));
    for (int steps = 0; conclusions.size() < checker.watchNames().size(); steps++) {
      assertThat(steps).as("steps without a conclusion").isLessThan(MAX_STEPS);
      step();
    }
    assertThat(conclusions).allMatch(conclusion -> conclusion.gaps().isEmpty());
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    detections.add(detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    conclusions.add(conclusion);
  }
}
