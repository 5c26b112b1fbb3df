package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Message;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the views that stores send. The highest version is usually the truth, and a lower
 * one comes from a store that lags. But a cluster that is restored from a backup goes back in
 * versions too, and only a majority can tell which it is.
 */
final class Views {
  interface Listener {
    /**
     * @param setBack the cluster has lost changes that an earlier view had
     */
    void viewChanged(ClusterView view, boolean setBack);

    /** The view is the ledger's as of just now, with the effect of every answered request. */
    void viewConfirmed(ClusterView view);
  }

  private final Listener listener;
  private final Requests changes;
  private final Requests questions;
  private @Nullable ClusterView current;
  private Map<String, ClusterView.Run> runs = Map.of();
  private boolean doubtedSinceAsking;

  Views(Listener listener, Requests changes, Clock clock) {
    this.listener = listener;
    this.changes = changes;
    questions = new Requests(clock, Requests.Lane.QUESTIONS);
  }

  @Nullable ClusterView current() {
    return current;
  }

  long epoch() {
    return current == null ? 0 : current.epoch();
  }

  ClusterView.@Nullable Run run(String name) {
    return runs.get(name);
  }

  void received(ClusterView next) {
    if (current == null || next.version() >= current.version()) {
      adopt(next, false);
    } else if (!next.saysTheSameAs(current)) {
      doubtedSinceAsking = true;
      confirm();
    }
  }

  /** Asks a majority, unless it is doing so. */
  void confirm() {
    if (!isConfirming()) {
      ClusterView before = current;
      long answered = changes.answered();
      doubtedSinceAsking = false;
      questions.ask(
          new HostRequest.ConfirmView(),
          store -> answered(Objects.requireNonNull(store.view()), before, answered));
    }
  }

  boolean isConfirming() {
    return !questions.isEmpty();
  }

  private void answered(ClusterView answer, @Nullable ClusterView before, long changesAnswered) {
    ClusterView latest = Objects.requireNonNull(current);
    boolean differs = !answer.saysTheSameAs(latest);
    if (differs && latest.equals(before)) {
      adopt(answer, answer.version() < latest.version());
      differs = false;
    }
    // Whatever came in meanwhile may be newer than the answer.
    if (differs || doubtedSinceAsking || changes.answered() != changesAnswered) {
      confirm();
    } else {
      listener.viewConfirmed(Objects.requireNonNull(current));
    }
  }

  private void adopt(ClusterView next, boolean lowerVersion) {
    Map<String, ClusterView.Run> nextRuns = new HashMap<>();
    next.runs().forEach(run -> nextRuns.put(run.name(), run));
    // A restored cluster may have passed the old version by the time that it is heard.
    boolean setBack =
        lowerVersion
            || runs.values().stream().anyMatch(run -> !run.canBecome(nextRuns.get(run.name())));
    current = next;
    runs = nextRuns;
    listener.viewChanged(next, setBack);
  }

  /** Sends what is due. A change waits while the view that it rests on is in doubt. */
  void sendRequests(Collection<StoreLink> links) {
    (isConfirming() ? questions : changes).send(links);
  }

  void replied(Message.Reply reply, StoreLink from) {
    changes.replied(reply, from);
    questions.replied(reply, from);
  }

  void forget() {
    current = null;
    runs = Map.of();
    questions.clear();
  }
}
