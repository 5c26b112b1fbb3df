package io.cutwatch.node.checking;

import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.model.Insight;
import io.cutwatch.node.waiting.UnavailableException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The questions that wait for one run's checker. Any thread may ask. The checker's own answers
 * them, in one short slice between each two of its steps.
 */
final class Questions {
  private static final int MAX_WAITING = 16;

  /** Stands for the work of an answer that no search counts. */
  private static final long EFFORT_PER_ANSWER = Inquiry.EFFORT_PER_STEP / 8;

  private static final class Asked {
    final Function<CheckSession, @Nullable Inquiry> begin;
    final CompletableFuture<Insight> answer = new CompletableFuture<>();
    @Nullable Inquiry inquiry;
    boolean metALoss;

    Asked(Function<CheckSession, @Nullable Inquiry> begin) {
      this.begin = begin;
    }
  }

  private final Queue<Asked> waiting = new ConcurrentLinkedQueue<>();
  private long sliceEffort;

  /** Completing or cancelling the result withdraws the question. */
  CompletableFuture<Insight> ask(Function<CheckSession, @Nullable Inquiry> begin) {
    if (hasAny() && waiting.size() >= MAX_WAITING) {
      throw new UnavailableException("too many explanations of this run are being worked out");
    }
    var asked = new Asked(begin);
    waiting.add(asked);
    return asked.answer;
  }

  boolean hasAny() {
    waiting.removeIf(asked -> asked.answer.isDone());
    return !waiting.isEmpty();
  }

  /** Forgets the work in hand, since its checker is being closed, or has other bases. */
  void rewind() {
    waiting.forEach(asked -> asked.inquiry = null);
  }

  /** Returns whether there is more to do at once. */
  boolean work(CheckSession session) {
    // A busy checker's steps are long, so light questions share a slice.
    sliceEffort = 0;
    boolean worked = false;
    while (sliceEffort < Inquiry.EFFORT_PER_STEP && stepFirst(session)) {
      sliceEffort += EFFORT_PER_ANSWER;
      worked = true;
    }
    return worked;
  }

  private boolean stepFirst(CheckSession session) {
    for (Asked asked : waiting) {
      if (!asked.answer.isDone() && step(asked, session)) {
        return true;
      }
    }
    return false;
  }

  /** False if the question waits for history or for its watch, and so gives way to the next. */
  private boolean step(Asked asked, CheckSession session) {
    try {
      Inquiry inquiry = asked.inquiry == null ? asked.begin.apply(session) : asked.inquiry;
      asked.inquiry = inquiry;
      if (inquiry == null) {
        return false;
      }
      long before = inquiry.effortSpent();
      boolean more = inquiry.step();
      sliceEffort += inquiry.effortSpent() - before;
      Insight answer = inquiry.answer();
      if (answer == null) {
        return more;
      }
      asked.answer.complete(answer);
    } catch (CancellationException stopped) {
      throw stopped;
    } catch (RuntimeException e) {
      if (!asked.metALoss && e instanceof HistoryUnreadable unread && session.isLoss(unread)) {
        // The checker is from before the loss. The one that replaces it reads only what is left.
        asked.metALoss = true;
        throw e;
      }
      asked.answer.completeExceptionally(e);
      // An inquiry changes no answer, so the checker goes on unless its own scratch file has
      // failed.
      if (e instanceof UncheckedIOException && !(e instanceof HistoryUnreadable)) {
        throw e;
      }
    }
    waiting.remove(asked);
    return true;
  }
}
