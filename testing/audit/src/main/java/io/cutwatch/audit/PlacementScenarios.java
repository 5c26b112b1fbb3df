package io.cutwatch.audit;

import io.cutwatch.audit.Scenario.Kind;
import io.cutwatch.audit.Scenario.Script;
import io.cutwatch.audit.SecondFaults.Blow;
import java.util.Locale;
import java.util.stream.Stream;

/** The scenarios in which copies, votes and checking must move to other nodes. */
final class PlacementScenarios {
  private static final Shape SIX = Shape.whole(6);
  private static final Shape NINE = Shape.NINE_IN_ZONES;

  private PlacementScenarios() {}

  static Stream<Scenario> all() {
    Script zoneLost = s -> new JointFaults(s).loseZones();
    Script racersKilled = s -> new JointFaults(s).killBothRacers();
    return Stream.of(
            forms("two-of-six-down", SIX, 90, s -> new JointFaults(s).silenceTwoHolders()),
            forms("zone-lost", NINE, 120, zoneLost),
            forms("both-racers-killed", SIX, 90, racersKilled),
            forms("node-absent", SIX, 120, s -> new JointFaults(s).loseHoldersAfterRepair()),
            forms("host-late", Shape.USUAL, 60, s -> new HostFaults(s).shipLate()),
            forms("leader-slow", Shape.USUAL, 60, s -> new SlowNodes(s).slowDisks()),
            forms("leader-far", Shape.USUAL, 60, s -> new SlowNodes(s).moveAway())
                .map(far -> new Scenario(far.name(), Kind.ISOLATED, far.shape(), far.script())),
            Stream.of(
                plain("spread-zone-lost", NINE.inShares(3), zoneLost),
                plain("spread-both-racers-killed", SIX.inShares(3), racersKilled)),
            overloaded("overload-joined", s -> new Overload(s).spreadOntoJoiners()),
            Stream.of(Blow.values()).flatMap(PlacementScenarios::withSecondFault))
        .flatMap(scenarios -> scenarios);
  }

  private static Stream<Scenario> withSecondFault(Blow blow) {
    String name = blow.name().toLowerCase(Locale.ROOT).replace('_', '-');
    Stream<Scenario> ofCopies =
        Stream.concat(
            forms("stand-in-" + name, SIX, 75, s -> new SecondFaults(s, blow).strikeStandIn()),
            forms("repair-" + name, SIX, 120, s -> new SecondFaults(s, blow).strikeNewHolder()));
    // Only the standard load is ever split, and it finishes when its time is up.
    return blow == Blow.FINISHED
        ? ofCopies
        : Stream.concat(
            ofCopies, overloaded("heir-" + name, s -> new SecondFaults(s, blow).strikeHeir()));
  }

  /** As it is, with a retention, and beside the standard load for so many seconds. */
  private static Stream<Scenario> forms(String name, Shape shape, int seconds, Script script) {
    return Stream.of(
        plain(name, shape, script),
        plain("trimmed-" + name, shape.trimmed(), script),
        plain("full-" + name, shape.atFullRateFor(seconds), script));
  }

  private static Stream<Scenario> overloaded(String name, Script script) {
    Shape shape = Shape.USUAL.atFullRateFor(120);
    return Stream.of(
        plain("full-" + name, shape, script),
        plain("full-trimmed-" + name, shape.trimmed(), script));
  }

  private static Scenario plain(String name, Shape shape, Script script) {
    return new Scenario(name, Kind.PLAIN, shape, script);
  }
}
