package io.cutwatch.node.handover;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.node.checking.Agent;
import io.cutwatch.store.Store;
import io.cutwatch.store.disk.LocalDisk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Three real stores that cannot reach each other, with their agents and one ledger. All is stepped
 * by hand, on one thread.
 */
final class SteppedCluster implements Clock, Loop, Worker, AutoCloseable {
  static final String RUN = "run";
  static final List<String> NODES = List.of("a", "b", "c");

  final LocalLedger ledger = LocalLedger.inMemory();
  final List<Command> submitted = new ArrayList<>();
  final Map<String, Store> stores = new TreeMap<>();
  final Set<String> silent = new HashSet<>();
  boolean hasMajority = true;

  /** What the agents have taken, the ledger's work included. */
  long agentNanos;

  private final Map<String, List<Agent>> agents = new TreeMap<>();
  private final List<LocalDisk> disks = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowMillis;
  private long streams;

  SteppedCluster(Path root) throws IOException {
    commit(new Command.PutMembers(NODES.stream().map(Member::new).toList()));
    commit(new Command.StartRun(RUN, null, List.of(), List.of(), 1));
    var noted = new NotedLedger();
    for (String node : NODES) {
      var disk = new LocalDisk(root.resolve(node));
      disks.add(disk);
      var world =
          new Store.Environment(this, disk, (to, handler) -> new Unheard(), name -> this, this);
      var store =
          new Store(
              node,
              world,
              StoreLimits.DEFAULT,
              (run, history, length, alive) -> {},
              request -> new CompletableFuture<>());
      stores.put(node, store);
      agents.put(
          node,
          List.of(
              new LengthRecorder(node, noted, store.account()),
              new CopyVerifier(node, noted, store.account())));
    }
    pass(Duration.ofSeconds(1));
    submitted.clear();
  }

  void commit(Command command) {
    ledger.submit(command).join();
  }

  /**
   * Gives some stores the same confirmed bytes of each of these histories, which are of one group.
   */
  void confirm(List<String> nodes, long[] histories, long offset, int length) {
    var page = new PageBuilder();
    Arrays.stream(histories).forEach(history -> page.add(history, offset, new byte[length], 0));
    var stream = new StreamId(RUN, Placement.groupOf(histories[0]), ++streams);
    var pages = new Message.Pages(List.of(new Stretch(stream, 1, 0, List.of(page.build()))));
    for (String node : nodes) {
      Link.Handler shipper = Objects.requireNonNull(stores.get(node)).accept(new Unheard());
      shipper.received(new Message.Ship("host"));
      shipper.received(pages);
      shipper.closed();
    }
    work();
  }

  void pass(Duration time) {
    for (long end = nowMillis + time.toMillis(); nowMillis < end; nowMillis += Store.TICK_MILLIS) {
      for (String node : NODES) {
        if (!silent.contains(node)) {
          tick(node);
        }
      }
    }
  }

  private void tick(String node) {
    Store store = Objects.requireNonNull(stores.get(node));
    LedgerView view = ledger.view();
    List<ClusterView.Member> members =
        view.members().stream()
            .map(Member::name)
            .map(
                name ->
                    new ClusterView.Member(
                        name, new Address(name, 1), view.leaving().contains(name)))
            .toList();
    store.viewChanged(
        new ClusterView(
            "cluster", view.version(), view.epoch(), members, DataPath.runsOf(view), List.of()));
    store.tick();
    work();
    long startNanos = System.nanoTime();
    Objects.requireNonNull(agents.get(node)).forEach(agent -> agent.step(nanos()));
    agentNanos += System.nanoTime() - startNanos;
  }

  private void work() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  long nanos() {
    return nowMillis * 1_000_000;
  }

  private final class NotedLedger implements Ledger {
    @Override
    public CompletableFuture<Void> submit(UUID request, Command command) {
      if (!hasMajority) {
        return CompletableFuture.failedFuture(new IOException("no majority"));
      }
      submitted.add(command);
      return ledger.submit(request, command);
    }

    @Override
    public CompletableFuture<Void> barrier() {
      return ledger.barrier();
    }

    @Override
    public LedgerView view() {
      return ledger.view();
    }

    @Override
    public void addListener(LedgerListener listener) {}

    @Override
    public void removeListener(LedgerListener listener) {}

    @Override
    public void close() {}
  }

  @Override
  public long millis() {
    return nowMillis;
  }

  @Override
  public long wallMicros() {
    return nowMillis * 1_000;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void after(long millis, Runnable task) {
    tasks.add(task);
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    tasks.add(
        () -> {
          try {
            done.accept(job.run());
          } catch (IOException e) {
            failed.accept(e);
          }
        });
  }

  private static final class Unheard implements Link {
    @Override
    public void close() {}

    @Override
    public void send(Message message) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean reading) {}
  }

  @Override
  public void close() {
    disks.forEach(LocalDisk::close);
    ledger.close();
  }
}
