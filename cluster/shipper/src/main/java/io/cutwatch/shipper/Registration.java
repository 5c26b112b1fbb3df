package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Message;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a host on the cluster's list, under the newest id of its spool, until it retires. */
final class Registration {
  private final String name;
  private final String project;
  private final boolean registers;
  private final Spools spools;
  private final Requests requests;
  private final Clock clock;
  private final Runnable onNewId;
  private List<Long> ids;
  private boolean registered;
  private boolean leaving;
  private @Nullable Doubt removal;

  /**
   * @param registers false for the shipper of one run, which the run knows by name alone
   */
  Registration(
      String name,
      String project,
      boolean registers,
      Spools spools,
      Requests requests,
      Clock clock,
      Runnable onNewId) {
    this.name = name;
    this.project = project;
    this.registers = registers;
    this.spools = spools;
    this.requests = requests;
    this.clock = clock;
    this.onNewId = onNewId;
    ids = registers ? spools.renewIds() : List.of(HostId.UNKNOWN_SPOOL);
  }

  HostId id() {
    return new HostId(name, ids.get(0));
  }

  Message.Ship greeting() {
    return new Message.Ship(name, project, ids);
  }

  boolean isKnown() {
    return registered || !registers;
  }

  /** Registers with a cluster that may know nothing of this host, or has let it go. */
  void startOver() {
    if (leaving && registers && !spools.wasRemoved()) {
      renew(); // A copy of its request to retire may yet be committed.
    }
    registered = false;
    leaving = false;
    removal = null;
    register();
  }

  private void register() {
    if (registers) {
      requests.add(
          new HostRequest.Register(id(), project, earlierIds()),
          () -> {
            registered = true;
            spools.idRegistered();
          });
    }
  }

  /** As {@link HostRequest.Retire}. */
  void retire(List<String> runs, Runnable then) {
    leaving = true;
    if (registers) {
      // The host stays on the list until the last part is in.
      List<String> rest = runs;
      while (rest.size() > Message.MAX_RUNS) {
        requests.add(new HostRequest.Retire(id(), rest.subList(0, Message.MAX_RUNS), true));
        rest = rest.subList(Message.MAX_RUNS, rest.size());
      }
      requests.add(new HostRequest.Retire(id(), rest, false), then);
    } else {
      then.run();
    }
  }

  /** Whether a finished run waits for a list that this shipper may give. */
  boolean mayListFor(ClusterView.Run run) {
    return isAwaitedBy(run) || run.awaitedHosts().contains(HostId.named(name));
  }

  /** Whether a finished run waits for this very spool. */
  boolean isAwaitedBy(ClusterView.Run run) {
    return isAmong(run.awaitedHosts());
  }

  /** Whether a finished run waits for the end of a history that this spool has listed. */
  boolean deliversTo(ClusterView.Run run) {
    return isAmong(run.deliveringHosts());
  }

  private boolean isAmong(List<HostId> hosts) {
    return hosts.stream()
        .anyMatch(host -> host.spool() != HostId.UNKNOWN_SPOOL && ids.contains(host.spool()));
  }

  /**
   * Whether the cluster has dropped this host, as after a {@code forget}, or has it under an
   * earlier id too, as when a request of an earlier shipper was committed late.
   */
  boolean isWrongIn(ClusterView view) {
    if (!registered || leaving || removal != null || !requests.isEmpty()) {
      return false;
    }
    List<Long> earlier = earlierIds();
    return !view.hosts().contains(id())
        || Stream.concat(
                view.hosts().stream(),
                view.runs().stream().flatMap(run -> run.awaitedHosts().stream()))
            .anyMatch(host -> earlier.contains(host.spool()));
  }

  void mend(ClusterView confirmed) {
    if (isRootIntact() && isWrongIn(confirmed)) {
      if (!confirmed.hosts().contains(id())) {
        renew(); // A clone of this disk may have taken the id's place, and would take it again.
      }
      register();
    }
  }

  /** If the root has been emptied, it tells the runs that wait for it, and later starts afresh. */
  boolean isRootIntact() {
    if (removal != null && removal.isSettled()) {
      removal = null;
      renew();
      if (!leaving) {
        register();
      }
    } else if (removal == null && registers && spools.wasRemoved()) {
      removal = new Doubt(null, id(), Doubt.Cause.REMOVED, requests, clock);
    }
    return removal == null;
  }

  private void renew() {
    ids = spools.renewIds();
    onNewId.run();
  }

  private List<Long> earlierIds() {
    return ids.subList(1, ids.size());
  }
}
