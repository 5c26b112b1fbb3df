package io.cutwatch.api;

import static io.cutwatch.api.HttpNode.target;

import io.cutwatch.model.Act;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The debugger as a cluster, reached over HTTP through whichever of its nodes can answer. */
public final class ClusterClient implements Debugger {
  private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(20);
  private static final Duration SILENCE = Duration.ofSeconds(10);
  private static final Duration WAIT_SLICE = Duration.ofSeconds(1);

  private final ExecutorService threads = Executors.newCachedThreadPool(Daemons.named("client"));
  private final Set<Subscription> subscriptions = ConcurrentHashMap.newKeySet();
  private final KnownNodes nodes;
  private final Failover failover;

  /** Talks plain HTTP, as nodes on loopback do. */
  public ClusterClient(List<Address> addresses) {
    this(addresses, null, DEFAULT_PATIENCE);
  }

  /**
   * Connects to nothing until it is asked something.
   *
   * @param credential null for plain HTTP, on loopback only
   * @param patience for how long to keep trying while no node can answer
   */
  public ClusterClient(
      List<Address> addresses, @Nullable Credential credential, Duration patience) {
    this(addresses, credential, patience, Projects.NONE);
  }

  /** The same within a project: it starts runs there, and reaches no run or host of another. */
  public ClusterClient(
      List<Address> addresses, @Nullable Credential credential, Duration patience, String project) {
    Projects.check(project);
    if (addresses.isEmpty()) {
      throw new BadInputException("give the address of at least one node");
    }
    SSLSocketFactory sockets =
        credential == null ? null : credential.sslContext().getSocketFactory();
    nodes =
        new KnownNodes(
            addresses,
            address -> {
              Credential.requireBeyondLoopback(address, credential);
              return new HttpNode(address, sockets, project);
            });
    failover = new Failover(nodes, patience, threads);
  }

  @Override
  public void startRun(String run, RunStart start) {
    change("POST", "/api/runs", start, "run", run);
  }

  @Override
  public void finishRun(String run, RunFinish finish) {
    change("POST", "/api/finish", finish, "run", run);
  }

  @Override
  public List<RunInfo> runs() {
    return List.of(get(RunInfo[].class, "/api/runs"));
  }

  @Override
  public void deleteRun(String run) {
    change("DELETE", "/api/runs", null, "run", run);
  }

  @Override
  public void addWatches(String run, List<WatchSpec> watches) {
    change("POST", "/api/watches", watches, "run", run);
  }

  @Override
  public List<WatchSpec> watches(String run) {
    return List.of(get(WatchSpec[].class, target("/api/watches", "run", run)));
  }

  @Override
  public void removeWatch(String run, String watch) {
    change("DELETE", "/api/watches", null, "run", run, "watch", watch);
  }

  @Override
  public void rearmWatch(String run, String watch, @Nullable Long sinceMicros) {
    change("POST", "/api/rearm", null, "run", run, "watch", watch, "since_micros", sinceMicros);
  }

  @Override
  public void abandon(String run, Abandon what) {
    change("POST", "/api/abandon", what, "run", run);
  }

  @Override
  public Report report(String run, int detectionsPerWatch) {
    return get(Report.class, target("/api/report", "run", run, "limit", detectionsPerWatch));
  }

  @Override
  public List<Reported> detections(
      String run, @Nullable String watch, long afterSequence, int limit) {
    String target =
        target(
            "/api/detections", "run", run, "watch", watch, "after", afterSequence, "limit", limit);
    return failover.call(node -> node.detections(target, SILENCE));
  }

  @Override
  public Incidents incidents(String run, long afterSequence, int perWatch) {
    return get(
        Incidents.class,
        target("/api/incidents", "run", run, "after", afterSequence, "limit", perWatch));
  }

  @Override
  public boolean awaitVerdicts(String run, Duration timeout) {
    return Slices.await(
        timeout,
        WAIT_SLICE,
        slice ->
            get(Settled.class, target("/api/settled", "run", run, "wait_ms", slice.toMillis()))
                .settled());
  }

  @Override
  public Subscription follow(String run, long afterSequence, Consumer<Reported> subscriber) {
    OrderedDelivery delivery = new OrderedDelivery(afterSequence, subscriber);
    subscriptions.removeIf(subscription -> subscription.ended().isDone());
    subscriptions.add(delivery);
    new DetectionStreams(nodes, run, delivery).start(threads);
    return delivery;
  }

  @Override
  public Explanation explainDetection(String run, long sequence, List<String> processes) {
    return get(
        Explanation.class, HttpNode.explainTarget("/api/explain", run, null, sequence, processes));
  }

  @Override
  public Explanation explainWatch(String run, String watch) {
    return get(Explanation.class, HttpNode.explainTarget("/api/explain", run, watch, 0, List.of()));
  }

  /** Asks any node that answers, since status matters most when there is no majority. */
  @Override
  public Status status() {
    return failover.anyNode(node -> node.get(Status.class, "/api/status", SILENCE));
  }

  @Override
  public List<Timing> timings(String run) {
    return List.of(get(Timing[].class, target("/api/timings", "run", run)));
  }

  @Override
  public List<StoredHistory> histories(String run) {
    return List.of(get(StoredHistory[].class, target("/api/histories", "run", run)));
  }

  @Override
  public List<String> processes(String run) {
    return List.of(get(String[].class, target("/api/processes", "run", run)));
  }

  @Override
  public List<String> seenRoster(String run) {
    return List.of(get(String[].class, target("/api/seen-roster", "run", run)));
  }

  @Override
  public byte[] readHistory(String run, long history, long offset, int length) {
    return failover.call(
        node -> node.readHistory("/api/history", run, history, offset, length, SILENCE));
  }

  @Override
  public void export(String run, OutputStream out) throws IOException {
    try (InputStream file =
        failover.call(node -> node.stream(target("/api/export", "run", run), SILENCE))) {
      file.transferTo(out);
    }
  }

  @Override
  public List<Prelude> preludes(String run) {
    return List.of(get(Prelude[].class, target("/api/preludes", "run", run)));
  }

  @Override
  public List<Recheck> rechecks(String run, long afterSequence) {
    return List.of(
        get(Recheck[].class, target("/api/rechecks", "run", run, "after", afterSequence)));
  }

  @Override
  public void forgetHost(String host) {
    change("DELETE", "/api/hosts", null, "host", host);
  }

  @Override
  public void removeMember(Address node) {
    change("DELETE", "/api/members", null, "address", node);
  }

  @Override
  public Shortage shortage(Address node) {
    return get(Shortage.class, target("/api/shortage", "address", node));
  }

  @Override
  public void acceptLoss(Address node, Shortage shown) {
    change("POST", "/api/shortage", shown, "address", node);
  }

  @Override
  public void revoke(String credential) {
    change("DELETE", "/api/credentials", null, "id", credential);
  }

  @Override
  public List<Act> acts() {
    return List.of(get(Act[].class, "/api/acts"));
  }

  @Override
  public void close() {
    subscriptions.forEach(Subscription::close);
    threads.shutdownNow();
  }

  private void change(
      String method, String path, @Nullable Object body, @Nullable Object... query) {
    String target = target(path, query);
    UUID key = UUID.randomUUID();
    while (true) {
      try {
        failover.call(
            node -> {
              node.change(method, target, key, body, SILENCE);
              return node;
            });
        return;
      } catch (UnderWayException e) {
        // The node has waited some seconds itself, so ask again at once.
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  private <T> T get(Class<T> type, String target) {
    return failover.call(node -> node.get(type, target, SILENCE));
  }
}
