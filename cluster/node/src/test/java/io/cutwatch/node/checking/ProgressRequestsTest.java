package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchProgress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A hundred watches, of which each takes a millisecond to say where it stands. */
class ProgressRequestsTest {
  private static final int WATCHES = 100;
  private static final Duration PATIENCE = Duration.ofHours(1);

  private long asked;
  private final ProgressRequests requests = new ProgressRequests(() -> asked * 1_000_000);

  @Test
  void aReportHoldsUpTheNextStepByTwoWatchesAtMost() {
    var answer = requests.ask(PATIENCE);

    for (long before = 0; work(0); before = asked) {
      assertThat(asked - before).isBetween(1L, 2L);
    }

    assertThat(answer.getNow(List.of())).hasSize(WATCHES);
  }

  @Test
  void aCheckerThatIsBehindGivesItAnEighthOfEachStep() {
    var answer = requests.ask(PATIENCE);

    work(80);

    assertThat(asked).isEqualTo(10);
    assertThat(answer).isNotDone();
  }

  @Test
  void thoseWhoAskDuringAReportShareTheNext() {
    var first = requests.ask(PATIENCE);
    work(0);
    var later = List.of(requests.ask(PATIENCE), requests.ask(PATIENCE));

    while (work(0)) {
      assertThat(later).noneMatch(answer -> answer.isDone() && asked < 2 * WATCHES);
    }

    assertThat(first).isCompleted();
    assertThat(later).allMatch(answer -> answer.getNow(List.of()).size() == WATCHES);
    assertThat(asked).isEqualTo(2 * WATCHES);
  }

  @Test
  void aCheckerThatClosesAnswersAllWhoWaitAndAsksNoMoreWatches() {
    var begun = requests.ask(PATIENCE);
    work(0);
    var waiting = requests.ask(PATIENCE);

    requests.endWith(List.of());

    assertThat(List.of(begun, waiting)).allMatch(answer -> answer.isDone());
    assertThat(work(0)).isFalse();
    assertThat(asked).isEqualTo(2);
  }

  private boolean work(long stepMillis) {
    Supplier<Optional<WatchProgress>> watch =
        () -> Optional.of(new WatchProgress("w" + asked++, 0, "", List.of(), List.of(), 0, 1));
    return requests.work(() -> Collections.nCopies(WATCHES, watch), stepMillis * 1_000_000);
  }
}
