package io.cutwatch.node.requests;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Insight;
import io.cutwatch.node.checking.Candidates;
import io.cutwatch.node.checking.Explainers;
import io.cutwatch.node.checking.Plan;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.Question;
import io.cutwatch.watch.Names;
import java.time.Duration;
import java.util.Iterator;
import java.util.Objects;

/** Gets an explanation of a detection or a watch from the checkers. */
final class Explanations {
  /** With the patience of the last share asked, still less than a client waits. */
  private static final Duration SHARES_PATIENCE = Duration.ofSeconds(2);

  private final LedgerView ledger;
  private final Peers peers;
  private final Reports reports;

  Explanations(LedgerView ledger, Peers peers, Reports reports) {
    this.ledger = ledger;
    this.peers = peers;
    this.reports = reports;
  }

  Explanation of(Run run, Question question) {
    var plan = new Plan(run, Candidates.of(ledger, peers.addresses()));
    String watch = question.watch();
    if (watch != null) {
      String name = run.watch(watch).name();
      Insight insight = askShares(plan, name, question);
      WatchReport report =
          reports.report(run.name()).watches().stream()
              .filter(each -> each.name().equals(name))
              .findFirst()
              .orElseThrow(() -> new BadInputException("the watch has just been removed"));
      return new Explanation(null, report, insight.parts(), insight.excerpt());
    }
    if (question.detection() < 1 || question.detection() > run.detections()) {
      throw new BadInputException(
          "run " + Names.excerpt(run.name()) + " has no detection " + question.detection());
    }
    Insight insight = ask(plan, plan.split().jobs().get(0), question);
    var latest = new Reported(question.detection(), Objects.requireNonNull(insight.detection()));
    return new Explanation(latest, null, insight.parts(), insight.excerpt());
  }

  /** Says whether its detection is known, or of a watch that has been removed. */
  Explanation marked(Run run, Explanation explanation) {
    Reported shown = explanation.detection();
    if (shown != null) {
      for (RecordedDetection recorded : ledger.detections(run.name(), shown.sequence() - 1, 1)) {
        if (run.watchOfArming(recorded.watchId()).isEmpty()) {
          return explanation.ofRemovedWatch();
        } else if (new KnownMarks(run).covers(recorded)) {
          return explanation.of(shown.knownIf(true));
        }
      }
    }
    return explanation;
  }

  /** Each share of a keyed watch knows only the near misses of its own keys. */
  private Insight askShares(Plan plan, String watch, Question question) {
    Iterator<Job> shares = plan.split().jobsOf(watch).iterator();
    long startNanos = System.nanoTime();
    Insight insight;
    do {
      insight = ask(plan, shares.next(), question);
    } while (insight.excerpt() == null
        && shares.hasNext()
        && System.nanoTime() - startNanos < SHARES_PATIENCE.toNanos());
    return insight;
  }

  private Insight ask(Plan plan, Job job, Question question) {
    return Explainers.ask(peers, plan, job, peer -> peer.explain(job, question));
  }
}
