package io.cutwatch.probe.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.ownership.Handovers.Found;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class HandoversTest {
  @Test
  void onlyAnEntryForTheOwnersTurnCoversAllEarlierOwners() {
    assertThat(new Found(List.of("5~old", "7~new"), "7", false).isComplete()).isTrue();
    assertThat(new Found(List.of("5~old", "77~other", "~any"), "7", false).isComplete()).isFalse();
    assertThat(new Found(List.of("~any", "null~odd"), null, false).isComplete()).isFalse();
    assertThat(Found.NOTHING.isComplete()).isFalse();
  }

  @Test
  void anOwnerIsNotTheFirstIfAnotherHasLeftAnEntry() {
    assertThat(new Found(List.of(), "1", true).isComplete()).isTrue();
    assertThat(new Found(List.of("5~old"), "1", true).isComplete()).isFalse();
  }

  @Test
  void aWaitAsksForHalfASecondAtMostAndKeepsAnInterrupt() {
    long[] askedNs = {0};
    CompletableFuture<String> unanswered =
        new CompletableFuture<>() {
          @Override
          public String get(long time, TimeUnit unit)
              throws InterruptedException, TimeoutException {
            if (Thread.interrupted()) {
              throw new InterruptedException();
            }
            askedNs[0] += unit.toNanos(time);
            throw new TimeoutException();
          }
        };
    Thread.currentThread().interrupt();
    assertThat(Handovers.await(unanswered)).isNull();
    assertThat(Thread.interrupted()).isTrue();
    assertThat(askedNs[0]).isNotZero().isLessThanOrEqualTo(500_000_000L);
    assertThat(unanswered).as("the call goes on").isNotDone();
  }

  @Test
  void aCallThatFailsThrowsNothingAtTheProgram() {
    assertThat(Handovers.<String>await(CompletableFuture.failedFuture(new AssertionError())))
        .isNull();
    assertThat(Handovers.await(CompletableFuture.completedFuture("read"))).isEqualTo("read");
  }
}
