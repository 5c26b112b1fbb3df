package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Provenance;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.store.Timekeeper;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Real watches, timekeepers and ledger, with simulated clocks and links. The tolerance is 10 ms.
 */
abstract class ClockFixture {
  static final long SECOND = 1_000_000;
  static final long EPOCH = 1_800_000_000 * SECOND;
  static final ClusterView.Run RUN =
      new ClusterView.Run("r", ClusterView.RunState.RUNNING, List.of());

  private static final long TICK_MICROS = 10_000;

  private record Task(long dueMicros, long order, Runnable work) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMicros).thenComparingLong(Task::order));
  private final LocalLedger cluster = LocalLedger.inMemory();
  private final List<Wire> wires = new ArrayList<>();
  private ClusterView view = new ClusterView("c", 1, List.of(), List.of(RUN));
  private long tasksMade;
  private long shippersMade;

  final List<Node> nodes = IntStream.range(0, 4).mapToObj(Node::new).toList();

  /** Those whose shippers run. */
  final List<Host> hosts = new ArrayList<>();

  LongSupplier delayMicros = () -> 200;
  long nowMicros;

  ClockFixture() {
    long tolerance = RUN.clockToleranceMicros();
    commit(
        new Command.StartRun("r", null, List.of(), List.of(), 1, false, null, tolerance, "", null));
  }

  void commit(Command command) {
    cluster.submit(UUID.randomUUID(), command).join();
    view = new ClusterView("c", 1, List.of(), DataPath.runsOf(cluster.view()));
  }

  /** As the checkers get them. */
  Clocks clocks() {
    return cluster.view().run("r").facts().clocks();
  }

  void finish() {
    commit(new Command.FinishRun("r", null, List.of(), 2));
  }

  /** They forget all readings. */
  void restartNodes() {
    nodes.forEach(Node::restart);
  }

  void passWhileHeld(Host host) {
    passUntil(() -> host.watch.heldRuns().isEmpty());
  }

  void passUntil(BooleanSupplier done) {
    long limit = nowMicros + 10 * SECOND;
    while (!done.getAsBoolean()) {
      assertThat(nowMicros).isLessThan(limit);
      pass(100);
    }
  }

  void pass(long micros) {
    long end = nowMicros + micros;
    while (!tasks.isEmpty() && tasks.element().dueMicros() <= end) {
      Task task = tasks.remove();
      nowMicros = task.dueMicros();
      task.work().run();
    }
    nowMicros = end;
  }

  private void at(long dueMicros, Runnable work) {
    tasks.add(new Task(dueMicros, tasksMade++, work));
  }

  class Machine implements Clock {
    long aheadMicros;
    long monotonicAheadMicros;
    long slewPerMillion;

    @Override
    public long millis() {
      return micros() / 1_000;
    }

    @Override
    public long micros() {
      return nowMicros + monotonicAheadMicros + nowMicros * slewPerMillion / 1_000_000;
    }

    @Override
    public long wallMicros() {
      return EPOCH + nowMicros + aheadMicros;
    }

    /** Unlike a step, it moves both clocks, so only a comparison shows it. */
    void slew(long byMicros) {
      aheadMicros += byMicros;
      monotonicAheadMicros += byMicros;
    }
  }

  /** Each has a wall clock that is hours from the others'. */
  final class Node extends Machine {
    final Address address;
    Timekeeper timekeeper;
    boolean down;
    boolean paused;

    Node(int number) {
      aheadMicros = (number + 1) * 3_600 * SECOND;
      address = new Address("node", 10 + number);
      timekeeper = new Timekeeper(address.toString(), this);
    }

    void restart() {
      timekeeper = new Timekeeper(address.toString(), this);
      wires.stream().filter(wire -> wire.node == this).toList().forEach(Wire::breakOff);
    }
  }

  final class Host extends Machine {
    final String name;
    final List<HostRequest.ReportClock> reports = new ArrayList<>();
    ClockWatch watch;
    Consumer<Runnable> ledger = Runnable::run;
    long spoolRoot;

    /** Its shipper does nothing, and reads nothing. */
    boolean paused;

    /** Its shipper runs, but what it sends and is sent waits. */
    boolean cutOff;

    private final List<Long> ids = new ArrayList<>();
    private final List<Runnable> unsent = new ArrayList<>();
    private final List<Spools.Creation> spools = new ArrayList<>();

    Host(String name, long ahead) {
      this.name = name;
      aheadMicros = ahead;
      watch = startShipper();
    }

    private ClockWatch startShipper() {
      long id = ++shippersMade;
      commit(new Command.RegisterHost(name, id, List.copyOf(ids)));
      ids.add(id);
      var started =
          new ClockWatch(
              name,
              () -> id,
              this,
              () -> new Provenance(name.hashCode(), spoolRoot, wallMicros() - micros()),
              (address, shipper) -> new Wire(this, nodes.get(address.port() - 10), shipper).forth,
              this::request);
      hosts.add(this);
      spools.forEach(spool -> started.spoolOpened(RUN, spool));
      tick(started);
      return started;
    }

    private void request(HostRequest request, Runnable onCommit) {
      reports.add((HostRequest.ReportClock) request);
      unsent.add(
          () -> {
            commit(DataPath.commandFor(request));
            ledger.accept(onCommit);
          });
      sendRequests();
    }

    private void sendRequests() {
      while (!cutOff && !unsent.isEmpty()) {
        unsent.remove(0).run();
      }
    }

    /** A process starts. */
    Host inRun() {
      spools.add(new Spools.Creation(wallMicros(), wallMicros() - micros()));
      if (hosts.contains(this)) {
        watch.spoolOpened(RUN, spools.get(spools.size() - 1));
      }
      return this;
    }

    void killShipper() {
      hosts.remove(this);
      unsent.clear();
      wires.stream().filter(wire -> wire.host == this).toList().forEach(Wire::drop);
    }

    void restartShipper() {
      killShipper();
      paused = false;
      cutOff = false;
      watch = startShipper();
    }

    /** Gives the host's list to a run that has finished. */
    void list() {
      passUntil(() -> watch.giveAccount("r"));
      commit(
          DataPath.commandFor(
              new HostRequest.ListHistories(
                  "r", new HostId(name, ids.get(ids.size() - 1)), List.of(), true, List.of())));
      watch.release("r");
    }

    boolean mayShip() {
      return hosts.contains(this) && !paused && !cutOff && watch.heldRuns().isEmpty();
    }

    private void tick(ClockWatch running) {
      if (!paused) {
        sendRequests();
        running.tick(view, nodes.stream().map(node -> node.address).toList());
      }
      at(
          nowMicros + TICK_MICROS,
          () -> {
            if (hosts.contains(this) && running == watch) {
              tick(running);
            }
          });
    }

    List<Breach> breaches() {
      long tolerance = RUN.clockToleranceMicros();
      return Stream.concat(
              changes()
                  .filter(it -> it.isUnseenBreach(tolerance))
                  .map(it -> it.toBreach(watch.host, tolerance)),
              reports.stream().map(HostRequest.ReportClock::breach).filter(Objects::nonNull))
          .toList();
    }

    List<ClockJump> jumps() {
      return changes().map(it -> it.toJump(watch.host, reports.get(0).account().keys())).toList();
    }

    private Stream<ClockSettings.Change> changes() {
      return reports.stream().flatMap(it -> it.account().settings().changes().stream()).distinct();
    }

    Set<Long> references() {
      assertThat(watch.giveAccount("r")).isTrue();
      return new HashSet<>(reports.get(reports.size() - 1).references());
    }
  }

  /** A connection from a shipper to a timekeeper. */
  private final class Wire {
    final Host host;
    final Node node;
    final End forth = new End();

    private final End back = new End();
    private final Link.Handler shipper;

    Wire(Host host, Node node, Link.Handler shipper) {
      this.host = host;
      this.node = node;
      this.shipper = shipper;
      wires.add(this);
      back.receiver = shipper::received;
      forth.receiver =
          first -> {
            if (!node.down) {
              back.send(new Message.Welcome("c", "member"));
              forth.receiver = node.timekeeper.open(back, first)::received;
            }
          };
    }

    void drop() {
      wires.remove(this);
      forth.receiver = message -> {};
      back.receiver = message -> {};
    }

    void breakOff() {
      drop();
      shipper.closed();
    }

    private final class End implements Link {
      private final List<Message> underWay = new ArrayList<>();
      Consumer<Message> receiver = message -> {};
      private long lastDueMicros;

      @Override
      public void send(Message message) {
        underWay.add(message);
        lastDueMicros = Math.max(lastDueMicros, nowMicros + delayMicros.getAsLong());
        at(lastDueMicros, this::deliver);
      }

      private void deliver() {
        if (host.cutOff || (this == back ? host.paused : node.paused)) {
          at(nowMicros + TICK_MICROS, this::deliver);
        } else {
          receiver.accept(underWay.remove(0));
        }
      }

      @Override
      public boolean isWritable() {
        return true;
      }

      @Override
      public void setReading(boolean reading) {}

      @Override
      public void close() {
        drop();
      }
    }
  }
}
