package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Insight;
import io.cutwatch.node.peers.Peer.Explained;
import io.cutwatch.node.waiting.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QuestionSeriesTest {
  private static final Insight INSIGHT = new Insight(null, List.of(), null);

  private final List<CompletableFuture<Insight>> asked = new ArrayList<>();
  private final QuestionSeries series = new QuestionSeries(List.of(7L, 3L, 9L), any -> ask());
  private final CompletableFuture<Void> end = series.start();

  @Test
  void itGoesOnPastATrimmedDetection() {
    asked.get(0).complete(INSIGHT);
    asked.get(1).completeExceptionally(new BadInputException("trimmed"));
    asked.get(2).complete(INSIGHT);

    assertThat(end).isCompleted();
    assertThat(series.answersSoFar())
        .containsExactly(
            new Explained(7, INSIGHT), new Explained(3, null), new Explained(9, INSIGHT));
  }

  @Test
  void aFailureKeepsTheAnswersBeforeIt() {
    asked.get(0).complete(INSIGHT);
    asked.get(1).completeExceptionally(new UnavailableException("no store"));

    assertThat(end).isCompletedExceptionally();
    assertThat(series.answersSoFar()).containsExactly(new Explained(7, INSIGHT));
  }

  @Test
  void givingUpTheWaitForItsFirstAnswerWithdrawsNothing() {
    series.firstAnswer().cancel(false);
    CompletableFuture<Void> first = series.firstAnswer();
    assertThat(first).isNotDone();
    asked.get(0).complete(INSIGHT);

    assertThat(first).isCompleted();
    assertThat(end).isNotDone();
  }

  @Test
  void aFailureBeforeAnyAnswerEndsTheWaitForTheFirst() {
    asked.get(0).completeExceptionally(new UnavailableException("no store"));

    assertThat(series.firstAnswer()).isCompletedExceptionally();
  }

  @Test
  void cancellingWithdrawsTheRest() {
    end.cancel(false);

    assertThat(asked).hasSize(1).allMatch(CompletableFuture::isCancelled);
  }

  private CompletableFuture<Insight> ask() {
    var answer = new CompletableFuture<Insight>();
    asked.add(answer);
    return answer;
  }
}
