package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.Share;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Peer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NeedsRequestsTest {
  private static final int WATCHES = 200;

  @Test
  void aCheckerThatTakesLongStepsNeedsFewOfThemForASurvey() {
    assertThat(stepsOfASurvey(1)).isGreaterThan(WATCHES);
    assertThat(stepsOfASurvey(50)).isLessThan(WATCHES / 10);
  }

  /** Its base would pass a detection that is no longer on its way to the ledger. */
  @Test
  void aSurveyStartsAgainOnceADetectionIsWithdrawn() {
    try (var ledger = new HeldLedger()) {
      var outbox = new Outbox(ledger, "r", () -> true, found -> null, () -> {});
      Checker checker = checkerOfManyWatches(outbox);
      var requests = new NeedsRequests();
      var answer = requests.ask(new Peer.SurveyTerms(0, Long.MAX_VALUE, Long.MAX_VALUE, 1));
      int whole = stepsOfASurvey(1);

      for (int step = 0; step < whole + WATCHES / 4; step++) {
        if (step == WATCHES / 2) {
          outbox.detected(new Detection("w0", "i", Map.of(), List.of(), null, null, List.of()));
          var clocks = new Clocks(1, List.of());
          outbox.factsAreNow(
              new RunFacts(1, null, false, List.of(), List.of(), List.of(), clocks), List.of("w0"));
        }
        checker.step(step);
        requests.work(() -> Share.WHOLE, checker, outbox, () -> false);
      }

      assertThat(outbox.isEmpty()).isTrue();
      assertThat(answer).isNotDone();
    }
  }

  private static Checker checkerOfManyWatches(Outbox outbox) {
    var resources =
        new Checker.Resources((id, at, into, length) -> {}, new MemoryPageFile(), 32 << 20);
    Checker checker = Checker.at(Base.START, resources, outbox);
    for (int watch = 0; watch < WATCHES; watch++) {
      outbox.open("w" + watch, watch);
      checker.addWatch(new WatchSpec("w" + watch, "up" + watch + "@a", null));
    }
    return checker;
  }

  private static int stepsOfASurvey(int slicesPerStep) {
    try (var ledger = LocalLedger.inMemory()) {
      var outbox = new Outbox(ledger, "r", () -> true, found -> null, () -> {});
      Checker checker = checkerOfManyWatches(outbox);
      var requests = new NeedsRequests();
      var answer = requests.ask(new Peer.SurveyTerms(0, Long.MAX_VALUE, Long.MAX_VALUE, 1));
      int steps = 0;
      for (; !answer.isDone() && steps < 100 * WATCHES; steps++) {
        var slices = new AtomicInteger();
        checker.step(steps);
        requests.work(
            () -> Share.WHOLE, checker, outbox, () -> slices.incrementAndGet() < slicesPerStep);
      }
      assertThat(answer.getNow(null).needs().coverages()).hasSize(WATCHES);
      return steps;
    }
  }
}
