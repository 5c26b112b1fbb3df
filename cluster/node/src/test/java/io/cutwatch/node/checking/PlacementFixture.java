package io.cutwatch.node.checking;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Holdup;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Nodes that place a run by the health that a test gives them, on a clock that it moves. */
abstract class PlacementFixture {
  static final Job WHOLE = Job.whole("r");
  static final WatchSpec KEYED = new WatchSpec("w", "f[$k]@$x AND f[$k]@$y", null);
  static final Holdup LATE_HOST = new Holdup(Holdup.Cause.HOST, List.of(), 2_000);

  final LocalLedger ledger = LocalLedger.inMemory();
  final List<Address> members = new ArrayList<>();
  final Map<Address, Standby> standbys = new HashMap<>();
  final Set<Address> down = new HashSet<>();
  final Set<Address> withAnotherRun = new HashSet<>();
  final Set<Address> borrowing = new HashSet<>();
  BiPredicate<Address, Job> behind = (node, job) -> false;
  BiPredicate<Address, Job> troubled = (node, job) -> false;
  ToLongBiFunction<Address, Job> lag = (node, job) -> 1;
  Predicate<Address> awaitsHost = node -> false;
  ToDoubleFunction<Address> cores = node -> 4;
  int matchingPercent;
  final Map<Address, Spreader> spreaders = new HashMap<>();
  List<Address> ranked;
  int questions;
  long nowNanos;

  @BeforeEach
  void startRun() {
    ledger.submit(new Command.StartRun("r", null, List.of(), List.of(KEYED), 0)).join();
    join(5);
    ranked = plan().ranking(WHOLE);
  }

  List<Lead> leads(int... ranks) {
    return IntStream.of(ranks).mapToObj(i -> standbys.get(ranked.get(i)).leadOf(WHOLE)).toList();
  }

  long seconds() {
    return Duration.ofNanos(nowNanos).toSeconds();
  }

  void overload(ToLongBiFunction<Address, Job> lagBytes) {
    behind = (node, job) -> true;
    lag = lagBytes;
    matchingPercent = 90;
  }

  void nameZones(int zones) {
    for (Address node : members) {
      ledger
          .submit(new Command.SetZone(node.toString(), "z" + members.indexOf(node) % zones))
          .join();
    }
  }

  /** Each with the node that it copies from. */
  Map<Address, Address> keepers() {
    Map<Address, Address> keepers = new HashMap<>();
    standbys.forEach(
        (node, standby) -> keepers.computeIfAbsent(node, n -> standby.kept().get(WHOLE)));
    keepers.keySet().removeAll(down);
    return keepers;
  }

  void join(int count) {
    for (int i = 0; i < count; i++) {
      var node = new Address(Address.LOOPBACK, 7000 + 3 * members.size());
      members.add(node);
      var plans = new Plans(node, ledger.view(), () -> List.copyOf(members));
      standbys.put(node, new Standby(ledger.view(), plans));
      spreaders.put(node, new Spreader(ledger, plans, () -> 0));
      ledger.submit(new Command.PutMember(new Member(node.toString()))).join();
    }
  }

  void raise(int spread) {
    ledger.submit(new Command.RaiseSpread("r", spread)).join();
  }

  Run run() {
    return ledger.view().run("r");
  }

  Plan plan() {
    return new Plan(run(), Candidates.of(ledger.view(), members));
  }

  Set<Job> jobs(Address node) {
    return standbys.get(node).jobs(run());
  }

  void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      Map<Address, NodeHealth> health = new HashMap<>();
      members.stream().filter(n -> !down.contains(n)).forEach(n -> health.put(n, health(n)));
      for (Address node : members) {
        var survey =
            new HealthRound(
                asked -> {
                  questions += asked.size();
                  return health;
                });
        standbys.get(node).review(survey, nowNanos);
        spreaders.get(node).review(survey, node.equals(members.get(0)), nowNanos);
      }
    }
  }

  List<Integer> checkersAfter(int seconds) {
    return checkersAfter(seconds, WHOLE);
  }

  List<Integer> checkersAfter(int seconds, Job job) {
    pass(seconds);
    return members.stream()
        .filter(node -> jobs(node).contains(job))
        .map(plan().ranking(job)::indexOf)
        .sorted()
        .toList();
  }

  NodeHealth health(Address node) {
    double own = jobs(node).isEmpty() ? 0.2 : 1.8;
    return new NodeHealth(
        new NodeHealth.Quorum(true, false, true, 3, ""),
        0,
        0,
        new NodeHealth.Store(0, 0, false, null),
        Stream.concat(
                jobs(node).stream(),
                Stream.of(Job.whole("other")).filter(job -> withAnotherRun.contains(node)))
            .map(
                job ->
                    new NodeHealth.Checking(
                        job,
                        behind.test(node, job),
                        borrowing.contains(node),
                        troubled.test(node, job) ? "waiting for the store" : null,
                        0,
                        new NodeHealth.Pace(
                            behind.test(node, job) ? lag.applyAsLong(node, job) : 0,
                            matchingPercent,
                            true,
                            awaitsHost.test(node) ? LATE_HOST : null)))
            .toList(),
        List.of(),
        new NodeHealth.Cores(own, Math.max(0, cores.applyAsDouble(node) - own)));
  }
}
