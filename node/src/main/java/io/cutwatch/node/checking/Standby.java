package io.cutwatch.node.checking;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which runs this node checks. For a run on which it is not one of the first racers, it
 * asks the nodes ahead how they are doing, and steps in while they are down or behind.
 */
public final class Standby implements Predicate<Run> {
  /** Only so many are asked. If all of those are down, every other node steps in. */
  private static final int MAX_ASKED = 8;

  /** A racer's partner covers for it meanwhile. */
  private static final long STEP_IN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Racers in cold JVMs start slowly, and a newcomer would be no faster. */
  private static final long STEP_IN_FOR_LAG_NANOS = Duration.ofSeconds(15).toNanos();

  /** Stepping in again would mean catching up again. */
  private static final long STEP_OUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Longer than a commit usually takes, and short beside the delay that a failure may add. */
  private static final Duration HOLD_BACK = Duration.ofMillis(40);

  private final Address self;
  private final LedgerView ledger;
  private final Supplier<List<Address>> members;
  private final Function<Collection<Address>, Map<Address, NodeHealth>> ask;
  private volatile Map<String, Decision> decisions = Map.of();

  /** {@code agreedNanos} is when the nodes' health last agreed with the decision. */
  private record Decision(boolean check, long agreedNanos) {}

  public Standby(
      Address self,
      LedgerView ledger,
      Supplier<List<Address>> members,
      Function<Collection<Address>, Map<Address, NodeHealth>> ask) {
    this.self = self;
    this.ledger = ledger;
    this.members = members;
    this.ask = ask;
  }

  @Override
  public boolean test(Run run) {
    Decision decision = decisions.get(run.name());
    return ahead(run).size() < Placement.RACERS || (decision != null && decision.check());
  }

  /** The first racer commits at once. The others do so only if it has not done so soon. */
  public Duration holdBack(String run) {
    return Placement.ahead(self, run, members.get()).isEmpty() ? Duration.ZERO : HOLD_BACK;
  }

  /** Asks the nodes that matter, and revises the decisions. One thread at a time. */
  public void review(long nowNanos) {
    Map<String, List<Address>> aheadByRun = new HashMap<>();
    for (Run run : ledger.runs()) {
      List<Address> ahead = Placement.needsChecking(run) ? ahead(run) : List.of();
      if (ahead.size() >= Placement.RACERS) {
        aheadByRun.put(run.name(), ahead);
      }
    }
    Map<Address, NodeHealth> health =
        ask.apply(aheadByRun.values().stream().flatMap(List::stream).collect(Collectors.toSet()));
    Map<String, Decision> revised = new HashMap<>();
    aheadByRun.forEach(
        (run, ahead) -> {
          List<Placement.Standing> standings =
              ahead.stream().map(node -> standing(health.get(node), run)).toList();
          boolean needed = Placement.mustCheck(standings);
          Decision last = decisions.getOrDefault(run, new Decision(false, nowNanos));
          long stepInNanos =
              standings.contains(Placement.Standing.DOWN) ? STEP_IN_NANOS : STEP_IN_FOR_LAG_NANOS;
          long delayNanos = needed ? stepInNanos : STEP_OUT_NANOS;
          boolean adopt = needed == last.check() || nowNanos - last.agreedNanos() >= delayNanos;
          revised.put(run, adopt ? new Decision(needed, nowNanos) : last);
        });
    decisions = revised;
  }

  private List<Address> ahead(Run run) {
    return Placement.ahead(self, run.name(), members.get()).stream().limit(MAX_ASKED).toList();
  }

  private static Placement.Standing standing(@Nullable NodeHealth node, String run) {
    if (node == null || !node.quorum().inTouch() || node.store().problem() != null) {
      return Placement.Standing.DOWN;
    }
    NodeHealth.Checking checking = node.checking(run);
    if (checking != null && checking.problem() != null) {
      return Placement.Standing.DOWN;
    }
    boolean keepsUp = checking != null && !checking.behind() && node.store().missingCopies() == 0;
    return keepsUp ? Placement.Standing.KEEPING_UP : Placement.Standing.BEHIND;
  }
}
