package io.cutwatch.node.checking;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Insight;
import io.cutwatch.node.peers.Peer.Explained;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has a checker explain detections in turn. Each answer asks the next question on the checker's own
 * thread, so no question waits for another thread, and a user's waits for at most one of them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
final class QuestionSeries {
  private final List<Long> detections;
  private final LongFunction<CompletableFuture<Insight>> ask;
  private final List<Explained> answers = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final CompletableFuture<Void> first = new CompletableFuture<>();

  QuestionSeries(List<Long> detections, LongFunction<CompletableFuture<Insight>> ask) {
    this.detections = detections;
    this.ask = ask;
  }

  /** Cancelling the result withdraws the questions that are left. */
  CompletableFuture<Void> start() {
    askNext();
    return end;
  }

  /** It fails if the series does before that. */
  CompletableFuture<Void> firstAnswer() {
    return first.acceptEither(end, either -> {});
  }

  List<Explained> answersSoFar() {
    return List.copyOf(answers);
  }

  private void askNext() {
    if (end.isDone() || answers.size() == detections.size()) {
      end.complete(null);
      return;
    }
    long detection = detections.get(answers.size());
    try {
      CompletableFuture<Insight> answer = ask.apply(detection);
      end.whenComplete((ended, failure) -> answer.cancel(false));
      answer.whenComplete((insight, failure) -> take(detection, insight, failure));
    } catch (RuntimeException e) {
      end.completeExceptionally(e);
    }
  }

  private void take(long detection, @Nullable Insight insight, @Nullable Throwable failure) {
    if (failure == null || failure instanceof BadInputException) {
      answers.add(new Explained(detection, insight));
      first.complete(null);
      askNext();
    } else {
      end.completeExceptionally(failure);
    }
  }
}
