package io.cutwatch.node.requests;

import static java.util.function.Predicate.not;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.Witnesses;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a leaving node's copies are on the stores where they now belong. It goes by the
 * lengths that those stores report, since a store that has heard from nobody misses nothing.
 */
public final class CopyHandover {
  private static final Duration LOOK = Duration.ofMillis(200);
  private static final Duration ANSWER_PATIENCE = Duration.ofSeconds(10);
  private static final Duration STANDSTILL = Duration.ofSeconds(30);
  private static final int CALLS_TO_BE_DEAD = 3;

  private final LedgerView ledger;
  private final Cluster cluster;
  private final Supplier<Placement> placements;
  private final Address leaver;
  private final Set<String> runsDone = new HashSet<>();
  private boolean leaverHasAnswered;
  private long movedNanos;

  /** The other nodes and the clock, for which the simulator has its own. */
  public interface Cluster {
    List<Address> addresses();

    Map<Address, NodeHealth> healths(Set<Address> nodes);

    Map<Address, List<Copy>> copies(Set<Address> nodes, String run);

    long nanos();

    void sleep(Duration duration);
  }

  public CopyHandover(
      LedgerView ledger, Peers peers, Supplier<Placement> placements, Address leaver) {
    this(ledger, new RealCluster(peers), placements, leaver);
  }

  public CopyHandover(
      LedgerView ledger, Cluster cluster, Supplier<Placement> placements, Address leaver) {
    this.ledger = ledger;
    this.cluster = cluster;
    movedNanos = cluster.nanos();
    this.placements = placements;
    this.leaver = leaver;
  }

  /**
   * Returns early if the node is no longer leaving.
   *
   * @throws BadInputException if its copies cannot move
   */
  public void await() {
    while (ledger.leaving().contains(leaver.toString()) && !new Attempt().succeeds()) {
      pause("the nodes keep changing or falling silent");
    }
  }

  private void pause(String obstacle) {
    if (cluster.nanos() - movedNanos > STANDSTILL.toNanos()) {
      throw refusal("nothing has moved for " + STANDSTILL.toSeconds() + " s: " + obstacle);
    }
    cluster.sleep(LOOK);
  }

  private BadInputException refusal(String cause) {
    return new BadInputException(
        ("%s cannot hand over its copies, since %s. It is still a member, so keep its disk."
                + " Repeat the leave once that is mended, or restart it with --join to keep it")
            .formatted(leaver, cause));
  }

  private Map<Address, NodeHealth> liveNodes() {
    Set<Address> silent = new HashSet<>(cluster.addresses());
    Map<Address, NodeHealth> live = new HashMap<>();
    for (int call = 0; call < CALLS_TO_BE_DEAD && !silent.isEmpty(); call++) {
      cluster.sleep(LOOK.multipliedBy(call));
      live.putAll(cluster.healths(silent));
      silent.removeAll(live.keySet());
    }
    // Whoever asked for the leave has not said that this node is gone for good.
    if (leaverHasAnswered && !live.containsKey(leaver)) {
      throw refusal("it has stopped answering");
    }
    leaverHasAnswered = live.containsKey(leaver);
    return live;
  }

  private record RealCluster(Peers peers) implements Cluster {
    @Override
    public List<Address> addresses() {
      return peers.addresses();
    }

    @Override
    public Map<Address, NodeHealth> healths(Set<Address> nodes) {
      return peers.ask(nodes, Peer::health, ANSWER_PATIENCE);
    }

    @Override
    public Map<Address, List<Copy>> copies(Set<Address> nodes, String run) {
      return peers.ask(nodes, peer -> peer.copies(run), ANSWER_PATIENCE);
    }

    @Override
    public long nanos() {
      return System.nanoTime();
    }

    @Override
    public void sleep(Duration duration) {
      Threads.sleep(duration);
    }
  }

  /** A proof that holds only while the members, and those of them that answer, stay the same. */
  private final class Attempt {
    private final Placement placement = placements.get();
    private final Map<Address, NodeHealth> healthAtStart = liveNodes();
    private final Set<Address> live = healthAtStart.keySet();
    private final Set<Address> heirs = new HashSet<>();
    private final Map<Address, Address> liveByStore =
        live.stream().collect(Collectors.toMap(Address::store, node -> node));

    boolean succeeds() {
      for (Run run : ledger.runs()) {
        if (!handsOver(run.name())) {
          return false;
        }
        movedNanos = runsDone.add(run.name()) ? cluster.nanos() : movedNanos;
      }
      return heirsCanWrite();
    }

    private boolean stands() {
      return placements.get().fingerprint() == placement.fingerprint();
    }

    private boolean handsOver(String run) {
      Map<Long, Long> targets = null;
      List<RunFacts.Listed> owed = live.contains(leaver) ? List.of() : owed(run);
      long leastLacking = Long.MAX_VALUE;
      while (stands() && !ledger.deletedRuns().contains(run)) {
        var copies = cluster.copies(live, run);
        if (copies.size() < live.size()) {
          return false;
        }
        // Fixed at the first look, or a live run would never be caught up with.
        if (targets == null) {
          Map<Long, Long> joint = jointLengths(copies);
          // A store may have lost bytes since the start, and these lengths would then lack them.
          var healthNow = cluster.healths(live);
          if (healthNow.size() < live.size()) {
            return false;
          }
          requireLiveCopies(run, joint, healthAtStart);
          requireLiveCopies(run, joint, healthNow);
          if (!covers(joint, owed)) {
            pause(
                ("it is silent, and the others lack listed history of run %s (start it, with an"
                        + " empty directory if its disk is lost, or delete the run)")
                    .formatted(run));
            continue;
          }
          targets = targets(copies.get(leaver), joint);
        }
        Map<String, Long> lacking = lacking(targets, copies);
        if (lacking.isEmpty()) {
          return true;
        }
        long bytes = lacking.values().stream().mapToLong(Long::longValue).sum();
        if (bytes < leastLacking && leastLacking != Long.MAX_VALUE) {
          movedNanos = cluster.nanos();
        }
        leastLacking = Math.min(leastLacking, bytes);
        pause("of run " + run + ", these nodes lack so many bytes: " + lacking);
      }
      return stands();
    }

    /** What the stores must have, even if they know of no loss. */
    private List<RunFacts.Listed> owed(String name) {
      return ledger
          .findRun(name)
          .filter(run -> run.retention() == null && run.facts().losses().isEmpty())
          .map(run -> run.facts().listed())
          .orElse(List.of());
    }

    private static boolean covers(Map<Long, Long> joint, List<RunFacts.Listed> listed) {
      return listed.stream()
          .allMatch(each -> joint.getOrDefault(each.history(), 0L) >= each.length());
    }

    /** A node that may have lost bytes stays too, since it alone knows of that doubt. */
    private void requireLiveCopies(
        String name, Map<Long, Long> joint, Map<Address, NodeHealth> healths) {
      Map<String, NodeHealth.Store> stores = new HashMap<>();
      healths.forEach((node, health) -> stores.put(node.toString(), health.store()));
      var witnesses = new Witnesses(stores, node -> ledger.wasAloneWith(node, name));
      List<String> nodes = cluster.addresses().stream().map(Address::toString).toList();
      Run run = ledger.findRun(name).orElse(null);
      if (run == null
          || witnesses.vouches(leaver.toString())
          || !witnesses.mayMissCopiesAmong(nodes)
          || liveNodesHaveAll(run, joint)) {
        return;
      }
      List<String> unsure =
          nodes.stream().filter(stores::containsKey).filter(not(witnesses::vouches)).toList();
      throw refusal(
          ("%sthe silent nodes %s may have the only copies of some history of run %s (start what is"
                  + " silent, with an empty directory if its disk is lost, or %s the run)")
              .formatted(
                  unsure.isEmpty()
                      ? ""
                      : unsure + " may have lost bytes in a crash, a restore or a disk fault, so ",
                  nodes.stream().filter(not(stores::containsKey)).toList(),
                  name,
                  run.facts().finished() ? "delete" : "finish"));
    }

    private static boolean liveNodesHaveAll(Run run, Map<Long, Long> joint) {
      return listsCoverAllBytes(run) && covers(joint, run.facts().listed());
    }

    /**
     * A process that outlives the finish grows past its listed length, and only a checker can tell
     * that none has. Of a history or a host that was given up, any amount may be stored.
     */
    private static boolean listsCoverAllBytes(Run run) {
      return run.facts().hasEveryList()
          && run.facts().losses().stream()
              .allMatch(loss -> loss.history() == null && !loss.process().equals(Gap.WHOLE_RUN))
          && run.watches().stream()
              .anyMatch(watch -> watch.conclusion() != null && watch.conclusion().isFinal());
    }

    private static Map<Long, Long> jointLengths(Map<Address, List<Copy>> copies) {
      Map<Long, Long> joint = new HashMap<>();
      copies.values().stream()
          .flatMap(List::stream)
          .collect(Collectors.groupingBy(Copy::history))
          .forEach((history, all) -> joint.put(history, Copy.jointLength(all)));
      return joint;
    }

    /**
     * All that the leaver has, but for what lies behind a hole that no member can fill. If it is
     * dead, all that the others have, which is then at risk.
     */
    private Map<Long, Long> targets(@Nullable List<Copy> own, Map<Long, Long> joint) {
      Map<Long, Long> targets = own == null ? joint : new HashMap<>();
      boolean allAnswer = liveByStore.keySet().containsAll(placement.stores());
      for (Copy copy : own == null ? List.<Copy>of() : own) {
        long reachable = allAnswer ? joint.getOrDefault(copy.history(), 0L) : Long.MAX_VALUE;
        targets.put(copy.history(), Math.min(copy.end(), reachable));
      }
      targets.values().removeIf(length -> length == 0);
      return targets;
    }

    /** The bytes that each node has yet to get. */
    private Map<String, Long> lacking(Map<Long, Long> targets, Map<Address, List<Copy>> copies) {
      Map<Address, Map<Long, Long>> lengths = new HashMap<>();
      copies.forEach(
          (node, held) ->
              lengths.put(
                  node, held.stream().collect(Collectors.toMap(Copy::history, Copy::length))));
      Map<String, Long> lacking = new TreeMap<>();
      targets.forEach(
          (history, target) -> {
            for (Address heir : heirsOf(history)) {
              long has = lengths.getOrDefault(heir, Map.of()).getOrDefault(history, 0L);
              if (has < target) {
                lacking.merge(heir.toString(), target - has, Long::sum);
              }
            }
          });
      return lacking;
    }

    private List<Address> heirsOf(long history) {
      List<Address> found = new ArrayList<>();
      for (Address store : placement.storesOf(history)) {
        Address node = liveByStore.get(store);
        if (node != null) {
          found.add(node);
        }
      }
      if (leaverHasAnswered && found.size() < placement.quorum()) {
        throw refusal("too few of the nodes that are to have them answer");
      }
      heirs.addAll(found);
      return found;
    }

    /** A store that cannot write has its latest bytes only in memory. */
    private boolean heirsCanWrite() {
      while (stands()) {
        var healths = cluster.healths(heirs);
        List<String> problems =
            healths.entrySet().stream()
                .filter(each -> each.getValue().store().problem() != null)
                .map(each -> each.getKey() + " " + each.getValue().store().problem())
                .toList();
        if (problems.isEmpty()) {
          return healths.size() == heirs.size() && stands();
        }
        pause(problems.get(0));
      }
      return false;
    }
  }
}
