package io.cutwatch.node.checking;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Insight;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts questions to this node's own checkers, and opens one again if need be. Thread-safe. */
public final class Insights {
  private static final Duration POLL = Duration.ofMillis(2);

  private final Ledger ledger;
  private final Checkers checkers;
  private final Resumption.SavedJobs savedJobs;

  public Insights(Ledger ledger, Checkers checkers, Resumption.SavedJobs savedJobs) {
    this.ledger = ledger;
    this.checkers = checkers;
    this.savedJobs = savedJobs;
  }

  public Peer.Index index(Job job) {
    NodeHealth.Checking checking =
        checkers.health().stream().filter(c -> c.job().equals(job)).findFirst().orElse(null);
    boolean saved = savedJobs.hasSaved(job);
    if (checking == null || checking.problem() != null) {
      return saved ? Peer.Index.SAVED : Peer.Index.NONE;
    }
    return !checking.behind() ? Peer.Index.OPEN : saved ? Peer.Index.BEHIND : Peer.Index.STARTING;
  }

  public Insight answer(Job job, Question question) {
    long deadlineNanos = Threads.nanoTime() + Question.PATIENCE.toNanos();
    // The node that was asked has caught up, but may have passed the question to this one.
    Threads.await(ledger.barrier(), Question.PATIENCE);
    Function<CheckSession, @Nullable Inquiry> inquiry = inquiryFor(question);
    return await(open(job, deadlineNanos).ask(inquiry), deadlineNanos);
  }

  /** As {@link Peer#explainAll}. */
  public List<Peer.Explained> answerAll(Job job, List<Long> detections) {
    long askedNanos = Threads.nanoTime();
    long deadlineNanos = askedNanos + Question.PATIENCE.toNanos();
    Threads.await(ledger.barrier(), Question.PATIENCE);
    Map<Long, Function<CheckSession, @Nullable Inquiry>> inquiries = new HashMap<>();
    for (long detection : detections) {
      inquiries.put(detection, inquiryFor(new Question(job.run(), null, detection, List.of())));
    }
    RunChecker checker = open(job, deadlineNanos);
    var series =
        new QuestionSeries(
            detections, next -> checker.ask(Objects.requireNonNull(inquiries.get(next))));
    CompletableFuture<Void> all = series.start();
    try {
      // A question that is withdrawn starts from nothing next time, and so might never end.
      await(series.firstAnswer(), askedNanos + Question.PATIENCE_FOR_EVIDENCE.toNanos());
      await(all, deadlineNanos);
    } catch (UnavailableException e) {
      if (series.answersSoFar().isEmpty()) {
        throw e;
      }
    } finally {
      all.cancel(false);
    }
    return series.answersSoFar();
  }

  private static <T> T await(CompletableFuture<T> answer, long deadlineNanos) {
    try {
      return Threads.get(answer, deadlineNanos - Threads.nanoTime());
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw stillReading();
      }
      if (e.getCause() instanceof BadInputException refusal) {
        throw refusal;
      }
      if (e.getCause() instanceof UnavailableException unready) {
        throw unready;
      }
      if (e.getCause() instanceof UncheckedIOException unreadable) {
        throw new UnavailableException("cannot read the run: " + unreadable.getMessage());
      }
      throw new DebuggerException("the explanation failed: " + e.getCause(), e);
    } finally {
      answer.cancel(false);
    }
  }

  private RunChecker open(Job job, long deadlineNanos) {
    for (checkers.keepOpen(job); Threads.nanoTime() - deadlineNanos < 0; ) {
      RunChecker checker = checkers.find(job);
      if (checker != null) {
        return checker;
      }
      Threads.sleep(POLL);
    }
    throw stillReading();
  }

  private static UnavailableException stillReading() {
    return new UnavailableException("its checker has yet to read that part of the run");
  }

  private Function<CheckSession, @Nullable Inquiry> inquiryFor(Question question) {
    String watch = question.watch();
    if (watch != null) {
      return session -> session.explain(watch);
    }
    RecordedDetection recorded = detection(question);
    Detection detection = recorded.detection();
    question.checkProcessesOf(detection);
    String condition = ledger.view().conditionOf(question.run(), recorded.watchId()).orElse(null);
    return session -> session.explain(detection, condition, question.processes());
  }

  private RecordedDetection detection(Question question) {
    LedgerView view = ledger.view();
    if (view.findRun(question.run())
        .filter(r -> r.detections() >= question.detection())
        .isEmpty()) {
      throw new UnavailableException("its ledger has yet to get that detection");
    }
    return view.detections(question.run(), question.detection() - 1, 1).get(0);
  }
}
