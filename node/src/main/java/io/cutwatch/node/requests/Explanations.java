package io.cutwatch.node.requests;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Insight;
import io.cutwatch.node.checking.Placement;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.Address;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Gets an explanation from whichever node has the run's index closest to hand. */
final class Explanations {
  private final Peers peers;
  private final Reports reports;

  Explanations(Peers peers, Reports reports) {
    this.peers = peers;
    this.reports = reports;
  }

  Explanation of(Run run, Question question) {
    String watch = question.watch();
    if (watch != null) {
      String name = run.watch(watch).name();
      Insight insight = ask(question);
      WatchReport report =
          reports.report(run.name(), 0).watches().stream()
              .filter(each -> each.name().equals(name))
              .findFirst()
              .orElseThrow(() -> new BadInputException("the watch has just been removed"));
      return new Explanation(null, report, insight.parts(), insight.excerpt());
    }
    if (question.detection() < 1 || question.detection() > run.detections()) {
      throw new BadInputException(
          "run " + Names.excerpt(run.name()) + " has no detection " + question.detection());
    }
    Insight insight = ask(question);
    var latest = new Reported(question.detection(), Objects.requireNonNull(insight.detection()));
    return new Explanation(latest, null, insight.parts(), insight.excerpt());
  }

  private Insight ask(Question question) {
    if (peers.local().index(question.run()) == Peer.Index.OPEN) {
      return peers.local().explain(question);
    }
    List<Address> members = peers.addresses();
    Map<Address, Peer.Index> indexes = peers.ask(members, peer -> peer.index(question.run()));
    // Among equals, a racer: the others may have stepped in for only a part of the run.
    Address best =
        indexes.keySet().stream()
            .min(
                Comparator.comparing((Address node) -> Objects.requireNonNull(indexes.get(node)))
                    .thenComparing(node -> Placement.ahead(node, question.run(), members).size()))
            .orElseThrow(() -> new UnavailableException("no node answers"));
    try {
      return peers.at(best).explain(question);
    } catch (UncheckedIOException e) {
      throw new UnavailableException(best + ": " + e.getMessage());
    }
  }
}
