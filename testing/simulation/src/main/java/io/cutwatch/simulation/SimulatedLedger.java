package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.Presence;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Detection;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The ledger's real state machine, with Raft reduced to what it promises: a node that is in touch
 * with a majority gets a change committed after a delay, and its answer may still be lost.
 */
final class SimulatedLedger {
  private static final int MAX_LATE_MILLIS = 3_000;

  record Entry(UUID request, Command command) {}

  private final World world;
  private final List<Entry> log = new ArrayList<>();
  private final LocalLedger ledger = LocalLedger.inMemory();
  private final int maxDelayMillis;
  private List<SimulatedNode> memberNodes = List.of();
  private List<ClusterView.Member> members = List.of();
  private long version;

  SimulatedLedger(World world) {
    this.world = world;
    maxDelayMillis = 4 << world.random.nextInt(7);
  }

  long version() {
    return version;
  }

  Run run() {
    return ledger.view().run(World.RUN);
  }

  boolean hasRun() {
    return ledger.view().findRun(World.RUN).isPresent();
  }

  List<Detection> detections() {
    return ledger.view().detections(World.RUN, 0, Integer.MAX_VALUE).stream()
        .map(recorded -> recorded.detection())
        .toList();
  }

  List<ClusterView.Member> members() {
    return members;
  }

  List<HostId> hosts() {
    return ledger.view().hosts();
  }

  List<SimulatedNode> memberNodes() {
    return memberNodes;
  }

  /** The state of the leader. */
  LedgerView state() {
    return ledger.view();
  }

  boolean isLeaving(SimulatedNode node) {
    return ledger.view().leaving().contains(node.id);
  }

  List<SimulatedNode> stayingNodes() {
    return memberNodes.stream().filter(node -> !isLeaving(node)).toList();
  }

  /** How many zones have a node that stays and is not absent. */
  long presentZones() {
    return stayingNodes().stream()
        .filter(node -> state().presence(node.id) != Presence.ABSENT)
        .map(node -> node.zone)
        .distinct()
        .count();
  }

  /** The nodes on which a history belongs, in the order of their rank. */
  List<SimulatedNode> holdersOf(long history) {
    return new Placement(members)
        .storesOf(history).stream()
            .flatMap(
                store -> memberNodes.stream().filter(node -> node.address.store().equals(store)))
            .toList();
  }

  void enrol(List<SimulatedNode> nodes) {
    apply(
        new Command.PutMembers(
            nodes.stream()
                .map(n -> new Member(n.id, world.bug == PlantedBug.ZONES_IGNORED ? "" : n.zone))
                .toList()));
  }

  private void readMembers() {
    List<String> names = ledger.view().members().stream().map(Member::name).toList();
    memberNodes = world.nodes.stream().filter(node -> names.contains(node.id)).toList();
    members = DataPath.membersOf(state());
  }

  ClusterView view() {
    return new ClusterView(
        "simulated", version, state().epoch(), members, DataPath.runsOf(state()), hosts());
  }

  boolean isReachableFrom(SimulatedNode node) {
    int inTouch = 0;
    for (SimulatedNode member : memberNodes) {
      inTouch += member.life.isRunning() && world.network.connects(node.name, member.name) ? 1 : 0;
    }
    return 2 * inTouch > memberNodes.size();
  }

  void apply(Command command) {
    if (!tryToApply(command)) {
      throw new AssertionError("the ledger refused " + command);
    }
  }

  /** Returns false if the state machine refuses it. */
  boolean tryToApply(Command sent) {
    Command command = withBug(sent);
    var entry = new Entry(new UUID(1, ++version), command);
    if (ledger.submit(entry.request(), command).isCompletedExceptionally()) {
      return false;
    }
    log.add(entry);
    readMembers();
    if (command instanceof Command.AbandonHost order && order.run().equals(World.RUN)) {
      world.hosts.stream()
          .filter(
              host ->
                  host.name.equals(order.host())
                      && order.connected().stream()
                          .noneMatch(id -> host.has(new HostId(host.name, id))))
          .forEach(host -> host.abandoned = true);
    }
    if (!(command instanceof Command.RecordDetections
        || command instanceof Command.Conclude
        || command instanceof Command.PutBasePiece
        || command instanceof Command.KeepAllEvidence)) {
      world.note("the ledger commits " + describe(command));
    }
    world.promises.checkVerdicts();
    return true;
  }

  private Command withBug(Command command) {
    if (world.bug == PlantedBug.LEAVE_WITHOUT_EVIDENCE
        && command instanceof Command.FinishLeave end) {
      return new Command.EndLeave(end.name());
    } else if (world.bug == PlantedBug.WORD_OUTLIVES_ITS_ROUND
        && command instanceof Command.FinishLeave) {
      for (Entry earlier : List.copyOf(log)) {
        if (earlier.command() instanceof Command.Verified word
            && !state().handover().progress().containsKey(word.node())) {
          apply(new Command.Verified(word.node(), state().round(), word.progress()));
        }
      }
    } else if (world.bug == PlantedBug.HOSTS_REPORT_NOTHING
        && command instanceof Command.ReportLengths r) {
      return new Command.ReportLengths(
          r.run(), r.host(), r.spool(), r.epoch(), HistoryLength.pack(List.of()), r.complete());
    }
    return command;
  }

  private static String describe(Command command) {
    if (command instanceof Command.RecordLengths record) {
      Map<String, List<HistoryLength>> runs = new TreeMap<>();
      record.runs().forEach((run, packed) -> runs.put(run, HistoryLength.unpack(packed)));
      return "the lengths of %s in epoch %s: %s".formatted(record.node(), record.epoch(), runs);
    } else if (command instanceof Command.ReportLengths report) {
      return "the lengths of %s in epoch %s: %s=%s"
          .formatted(
              report.host(), report.epoch(), report.run(), HistoryLength.unpack(report.lengths()));
    }
    return command instanceof Command.WriteOff gone
        ? "a write-off: " + HistoryLength.unpack(gone.lengths())
        : command.toString();
  }

  List<Entry> log() {
    return log;
  }

  boolean isSettled(long watchId, Detection detection) {
    return ledger.view().isSettled(World.RUN, watchId, detection.instance());
  }

  /** As {@link #commit}, but a command that gets no answer may still land, late and out of turn. */
  CompletableFuture<Void> submit(SimulatedNode from, Command command, Runnable change) {
    if (world.faulty && world.random.nextInt(20) == 0 && isAboutHistories(command)) {
      world.time.after(world.random.nextInt(MAX_LATE_MILLIS), () -> tryToApply(command));
      return CompletableFuture.failedFuture(new IllegalStateException("no answer in time"));
    }
    return commit(from, change);
  }

  private static boolean isAboutHistories(Command command) {
    return command instanceof Command.RecordLengths
        || command instanceof Command.ReportLengths
        || command instanceof Command.Verified
        || command instanceof Command.ClaimIds
        || command instanceof Command.ListHistories;
  }

  /**
   * Makes a change for a node, later, if it can. The result may fail though the change was made.
   */
  CompletableFuture<Void> commit(SimulatedNode from, Runnable change) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    from.life.after(
        world.random.nextInt(maxDelayMillis),
        () -> {
          boolean reachable = isReachableFrom(from);
          if (reachable) {
            change.run();
          }
          if (reachable && !(world.faulty && world.random.nextInt(10) == 0)) {
            result.complete(null);
          } else {
            result.completeExceptionally(new IllegalStateException("no answer from a majority"));
          }
        });
    return result;
  }
}
