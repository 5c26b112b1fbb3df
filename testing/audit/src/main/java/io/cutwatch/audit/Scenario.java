package io.cutwatch.audit;

import io.cutwatch.audit.NodeFaults.Loss;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One story of faults, played on a {@link Stage} of its own. */
record Scenario(String name, Kind kind, Shape shape, Script script) {
  enum Kind {
    PLAIN,
    ENCRYPTED,
    /** It drops packets or mounts disks, so it needs root and namespaces of its own. */
    ISOLATED,
    /** It needs an earlier release. */
    UPGRADE,
    /** It needs a release that cannot read today's stamps. */
    OLD_STAMPS,
    /** It runs only when it is named. */
    LONG
  }

  interface Script {
    void play(Stage stage) throws Exception;
  }

  private static final List<Scenario> BASIC =
      List.of(
          plain("flood", Scenario::flood),
          plain("corrupt-histories", s -> new NodeFaults(s).corruptHistories()),
          plain("corrupt-log", s -> new NodeFaults(s).corruptFiles("store/pages-.*")),
          plain("corrupt-ledger", s -> new NodeFaults(s).corruptFiles("ledger/.*")),
          plain("corrupt-ledger-log", s -> new NodeFaults(s).corruptFiles("ledger/.*/log_.*")),
          plain("corrupt-snapshot", s -> new NodeFaults(s).corruptCheckers("snapshot")),
          plain("corrupt-scratch", s -> new NodeFaults(s).corruptCheckers("pages-.*/.*")),
          plain("node-killed", s -> new NodeFaults(s).kill()),
          plain("node-stopped", s -> new NodeFaults(s).stopInGoodOrder()),
          plain("node-paused", s -> new NodeFaults(s).pause()),
          isolated("node-cut-off", s -> new NodeFaults(s).cutOff(true, true)),
          isolated("node-unreachable", s -> new NodeFaults(s).cutOff(true, false)),
          isolated("node-cannot-call", s -> new NodeFaults(s).cutOff(false, true)),
          isolated("link-broken", s -> new NodeFaults(s).breakLink()),
          plain("node-wiped", s -> new NodeFaults(s).wipe()),
          plain("node-rolled-back", s -> new NodeFaults(s).rollBack()),
          plain("wiped-majority", s -> new NodeFaults(s).forgetfulMajority(Loss.DISK)),
          plain(
              "rolled-back-majority", s -> new NodeFaults(s).forgetfulMajority(Loss.RECENT_WRITES)),
          plain("log-lost-majority", s -> new NodeFaults(s).forgetfulMajority(Loss.LEDGER_LOG)),
          isolated("disk-full", s -> new NodeFaults(s).fillDisk()),
          isolated("all-disks-full", s -> new NodeFaults(s).fillAllDisks()),
          isolated("disk-stalled", s -> new NodeFaults(s).stallDisk()),
          plain("all-killed", s -> new NodeFaults(s).killAll(20)),
          new Scenario(
              "ten-minutes-down", Kind.LONG, Shape.USUAL, s -> new NodeFaults(s).killAll(600)),
          isolated("power-lost", s -> new PowerCuts(s).allAtOnce()),
          plain("every-copy-gone", s -> new NodeFaults(s).loseEveryCopy()),
          plain("members-change", s -> new NodeFaults(s).changeMembers()),
          plain("process-killed", s -> new HostFaults(s).killProcesses()),
          plain("long-pause", s -> new Pauses(s).pauseLong()),
          plain("watch-added", s -> new NodeFaults(s).addWatchesAndWipe()),
          plain("killed-at-finish", s -> new NodeFaults(s).killAllAtFinish()),
          plain("shipper-killed", s -> new HostFaults(s).stopShipper(true)),
          isolated("shipper-cut-off", s -> new HostFaults(s).stopShipper(false)),
          plain("host-lost", s -> new HostFaults(s).loseHost()),
          isolated("host-rebooted", s -> new HostFaults(s).reboot()),
          isolated("host-rebooted-unheard", s -> new HostFaults(s).rebootAndMatchAtOnce()),
          plain("spool-limit", s -> new HostFaults(s).exhaustSpoolLimit()),
          isolated("spool-disk-full", s -> new HostFaults(s).fillSpoolDisk()),
          plain("never-appears", s -> new HostFaults(s).neverAppear()),
          plain("restart-elsewhere", s -> new HostFaults(s).restartElsewhere()),
          plain("shared-name", s -> new HostFaults(s).shareNames()),
          plain("while-alive", s -> new Deaths(s).crashTest()),
          plain("deaths", s -> new Deaths(s).underEveryLimit()),
          plain("deaths-unseen", s -> new Deaths(s).whileShipperIsAway()),
          plain("damaged-stamps", s -> new DamagedStamps(s).play()),
          plain("damaged-in-gap", s -> new HostFaults(s).damageAroundGap()),
          plain("damaged-host-lost", s -> new HostFaults(s).loseHostAfterDamage()),
          plain("rearmed", s -> new Rearming(s).play()),
          plain("threads", Threads::play),
          plain("several-runs", s -> new SeveralRuns(s).play()),
          plain("garbage", Scenario::garbage),
          new Scenario("strangers", Kind.ENCRYPTED, Shape.USUAL, Scenario::strangers),
          new Scenario("revoked", Kind.ENCRYPTED, Shape.USUAL, s -> new Revocation(s).play()),
          isolated("chaos", s -> new Chaos(s).play()),
          plain("medley", Scenario::medley),
          plain("surplus-dropped", s -> new Growth(s).loseNodesAfterJoin()),
          new Scenario(
              "trimmed-long-pause",
              Kind.PLAIN,
              Shape.TRIMMED_CLOSELY,
              s -> new Pauses(s).holdTrimmingBack()),
          new Scenario(
              "trimmed-stranger", Kind.PLAIN, Shape.TRIMMED, s -> new Pauses(s).meetStranger()),
          new Scenario(
              "trimmed-late-flags",
              Kind.PLAIN,
              Shape.TRIMMED_CLOSELY,
              s -> new Pauses(s).declareLate()),
          new Scenario(
              "upgrade-live", Kind.UPGRADE, Shape.whole(4), s -> new Upgrade(s).duringRun()),
          new Scenario("upgrade-mixed", Kind.UPGRADE, Shape.USUAL, s -> new Upgrade(s).mixProbes()),
          new Scenario(
              "upgrade-unreadable",
              Kind.OLD_STAMPS,
              Shape.USUAL,
              s -> new Upgrade(s).mixUnreadableStamps()),
          new Scenario(
              "upgrade-finished", Kind.UPGRADE, Shape.USUAL, s -> new Upgrade(s).afterRun()),
          new Scenario(
              "full-shipper-cut-off",
              Kind.ISOLATED,
              Shape.USUAL.atFullRateFor(45),
              s -> new HostFaults(s).cutOffLoad()));

  /** These are played again with a spread run, and again with a retention. */
  private static final List<String> REPLAYED =
      List.of(
          "node-killed",
          "node-paused",
          "node-wiped",
          "node-cut-off",
          "link-broken",
          "all-killed",
          "members-change",
          "process-killed",
          "shipper-killed",
          "host-lost",
          "watch-added",
          "killed-at-finish",
          "damaged-stamps",
          "rearmed");

  /** These are played again beside the standard load. */
  private static final List<String> AT_FULL_RATE =
      List.of(
          "node-killed",
          "node-paused",
          "node-wiped",
          "node-rolled-back",
          "node-cut-off",
          "node-unreachable",
          "link-broken",
          "disk-stalled",
          "disk-full",
          "corrupt-log",
          "wiped-majority",
          "all-killed",
          "members-change",
          "chaos");

  /** These are played again with {@link Permits} and {@link Notifications}. */
  private static final List<String> VARIED =
      List.of(
          "node-killed",
          "node-paused",
          "node-wiped",
          "node-cut-off",
          "all-killed",
          "power-lost",
          "shipper-killed");

  private static final List<String> ONE_NODE = List.of("node-killed", "node-paused", "node-wiped");

  /** These are played again with {@link Payments}. */
  private static final List<String> PAYING =
      List.of(
          "node-killed",
          "node-paused",
          "node-wiped",
          "node-cut-off",
          "all-killed",
          "killed-at-finish",
          "both-racers-killed",
          "process-killed",
          "shipper-killed",
          "spread-node-wiped",
          "spread-members-change",
          "trimmed-node-wiped",
          "trimmed-all-killed",
          "trimmed-watch-added",
          "trimmed-process-killed",
          "trimmed-stand-in-wiped",
          "full-node-killed",
          "full-trimmed-node-wiped",
          "full-two-of-six-down");

  private static final List<Scenario> WITHOUT_PAYMENTS =
      Stream.of(
              BASIC.stream(),
              PlacementScenarios.all(),
              replay("spread-", Shape.spread(4), REPLAYED),
              replay("spread-", Shape.spread(5), List.of("chaos")),
              replay("spread-", Shape.spread(4), List.of("long-pause", "every-copy-gone")),
              replay("spread-", Shape.spread(3), List.of("surplus-dropped")),
              replay("trimmed-", Shape.TRIMMED, REPLAYED),
              replay("trimmed-", Shape.TRIMMED, List.of("node-rolled-back")),
              replay(
                  "spread-", Shape.spread(4), List.of("upgrade-live", "damaged-in-gap", "deaths")),
              replay("trimmed-", Shape.TRIMMED, List.of("deaths", "upgrade-live")),
              replay("retained-", Shape.TRIMMED_LOOSELY, List.of("deaths", "upgrade-live")),
              replay("varied-", Shape.USUAL, VARIED).map(s -> s.after(Scenario::vary)),
              replay("varied-spread-", Shape.spread(4), ONE_NODE).map(s -> s.after(Scenario::vary)),
              replay("varied-trimmed-", Shape.TRIMMED, ONE_NODE).map(s -> s.after(Scenario::vary)),
              replay("skewed-", Shape.USUAL, ONE_NODE).map(s -> s.after(WrongClocks::set)),
              replay("skewed-trimmed-", Shape.TRIMMED, ONE_NODE)
                  .map(s -> s.after(WrongClocks::set)),
              replay("full-", Shape.USUAL.atFullRateFor(90), AT_FULL_RATE),
              replay("full-trimmed-", Shape.TRIMMED.atFullRateFor(90), ONE_NODE),
              replay("full-spread-", Shape.spread(4).atFullRateFor(90), List.of("node-killed")))
          .flatMap(scenarios -> scenarios)
          .toList();

  static final List<Scenario> ALL =
      Stream.concat(WITHOUT_PAYMENTS.stream(), PAYING.stream().map(Scenario::paying)).toList();

  static Scenario named(String name) {
    return named(name, ALL);
  }

  private static Stream<Scenario> replay(String prefix, Shape shape, List<String> names) {
    return names.stream()
        .map(name -> named(name, BASIC))
        .map(basic -> new Scenario(prefix + basic.name, basic.kind, shape, basic.script));
  }

  private static Scenario named(String name, List<Scenario> among) {
    return among.stream()
        .filter(scenario -> scenario.name().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("no scenario is called " + name));
  }

  private static Scenario paying(String name) {
    Scenario plain = named(name, WITHOUT_PAYMENTS);
    return new Scenario("paying-" + name, plain.kind, plain.shape, plain.script)
        .after(Stage::addPayments);
  }

  private Scenario after(Script preparation) {
    Script both =
        stage -> {
          preparation.play(stage);
          script.play(stage);
        };
    return new Scenario(name, kind, shape, both);
  }

  private static void vary(Stage stage) throws IOException {
    stage.companions.addAll(List.of(new Permits(stage), new Notifications(stage)));
  }

  private static void flood(Stage stage) throws Exception {
    stage.roster.addAll(Flood.PROCESSES);
    BitSet keys = new BitSet();
    keys.set(0, Flood.KEYS);
    stage.expected.plants.put(Flood.WATCH, new Expectations.Plants(keys, key -> 1));
    stage.begin();
    stage.cluster.change(
        "watches", List.of(Map.of("name", Flood.WATCH, "condition", Flood.CONDITION)));
    stage.hosts.get(0).run(Flood.class, List.of(Integer.toString(Flood.KEYS))).waitFor();
    for (int tenth = 1; tenth <= 10; tenth++) {
      int count = Flood.KEYS / 10 * tenth;
      stage.cluster.await(
          count + " detections", "runs", runs -> runs.path(0).path("detections").asLong() >= count);
    }
  }

  private static void garbage(Stage stage) throws Exception {
    stage.begin();
    Strangers.sendGarbage(stage);
  }

  private static void strangers(Stage stage) throws Exception {
    garbage(stage);
    Strangers.knock(stage);
    new NodeFaults(stage).wipe(stage.cluster.leader());
  }

  /** A little of everything, short enough for every build. */
  private static void medley(Stage stage) throws Exception {
    stage.begin();
    new HostFaults(stage).restart("app-e", 0);
    stage.start("app-c~2", stage.hosts.get(2));
    Server leader = stage.cluster.leader();
    new NodeFaults(stage).outage(() -> Directories.deleteTree(leader.directory()));
  }

  private static Scenario plain(String name, Script script) {
    return new Scenario(name, Kind.PLAIN, Shape.USUAL, script);
  }

  private static Scenario isolated(String name, Script script) {
    return new Scenario(name, Kind.ISOLATED, Shape.USUAL, script);
  }
}
