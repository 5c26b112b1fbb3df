package io.cutwatch.verify;

import static io.cutwatch.verify.Verification.Outcome.REFUTED;
import static io.cutwatch.verify.Verification.Outcome.UNPROVEN;
import static io.cutwatch.verify.Verification.Outcome.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Prelude;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.verify.Verification.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerifierTest {
  private static final String BOTH_UP = "up@a AND up@b";

  private final Map<String, ScriptedProbe> probes = new LinkedHashMap<>();
  private final Map<Long, Long> lengths = new HashMap<>();
  private StampKind kind;
  private Clocks hostClocks = Clocks.EXACT;

  @ParameterizedTest
  @EnumSource
  void aTrueMatchIsVerifiedAndEveryTamperingRefuted(StampKind kind) {
    this.kind = kind;
    set("a", true, false, true);
    relay("a", "c", "b");
    set("a", false);
    set("b", true);
    CutEntry a = entry("a", 2, 3, 4, Map.of("a", 3L));
    CutEntry b = openEntry("b", 1, 1, 2, Map.of("a", 3L, "b", 1L));

    assertThat(verify(BOTH_UP, a, b)).isEqualTo(VERIFIED);
    assertThat(new Verifier(stored()).clock(watch(BOTH_UP), detection(Map.of(), a, b), "b"))
        .isEqualTo(b.clock());
    assertThat(
            List.of(
                verify(BOTH_UP, a),
                verify(BOTH_UP, a, a, b),
                verify("up@a", a, b),
                verify("up@a AND NOT up@b", a, b),
                verify("ALL up@*", a, b),
                verify(BOTH_UP, entry("a", 1, 3, 4, a.clock()), b),
                verify(BOTH_UP, entry("a", 2, 3, 5, a.clock()), b),
                verify(BOTH_UP, entry("a", 2, 2, 4, a.clock()), b),
                verify(BOTH_UP, a, entry("b", 1, 1, 2, b.clock())),
                verify(BOTH_UP, a, openEntry("b", 1, 1, 2, Map.of("b", 1L))),
                verify(BOTH_UP, entry("a", 2, 3, 4, Map.of("a", 3L, "b", 1L)), b),
                verify(
                    BOTH_UP,
                    entry("a", 1, 1, 2, Map.of("a", 1L)),
                    openEntry("b", 1, 1, 2, Map.of("a", 1L, "b", 1L)))))
        .containsOnly(REFUTED);
  }

  @Test
  void anOutageAfterANamesakeOfAnotherMachineBrokeOffIsUnproven() {
    kind = StampKind.DIRECT;
    ScriptedProbe lost = ScriptedProbe.openLive("run", "db", "rebooted", 1, kind, 1);
    lost.probe().flag("up").set(true);
    ScriptedProbe successor = ScriptedProbe.openLive("run", "db", "spare", 2, kind, 9_000_000);
    successor.probe().flag("up");
    successor.setWall(20_000_000);
    successor.markAlive();
    probes.putAll(Map.of("lost", lost, "db", successor));
    var entry =
        new CutEntry(
            "db",
            history("db"),
            1,
            0,
            1,
            Map.of(),
            false,
            true,
            false,
            8_000_000L,
            20_000_000L,
            null,
            0);

    Verification result =
        new Verifier(stored()).verify(watch("NOT up@db FOR 3s"), detection(Map.of(), entry));

    assertThat(result.outcome()).isEqualTo(UNPROVEN);
  }

  @Test
  void withinAsksNothingMoreOfAnOutageThanForDoes() {
    kind = StampKind.DIRECT;
    ScriptedProbe a = ScriptedProbe.openLive("run", "a", "host", 1, kind, 10);
    ScriptedProbe b = ScriptedProbe.openLive("run", "b", "host", 2, kind, 20);
    a.probe().flag("up").set(true);
    b.probe().flag("up");
    a.seal(30);
    b.seal(40);
    probes.putAll(Map.of("a", a, "b", b));
    var killed =
        new CutEntry(
            "a", history("a"), 2, 1, 2, Map.of("a", 1L), false, true, true, 30L, 30L, null, 0);
    var idle =
        new CutEntry("b", history("b"), 1, 0, 1, Map.of(), false, true, true, null, 30L, null, 0);

    Verification result =
        new Verifier(stored())
            .verify(
                watch("NOT up@a AND NOT up@b FOR 0us WITHIN 0us"),
                detection(Map.of(), killed, idle));

    assertThat(result.outcome()).as(result.reason()).isEqualTo(VERIFIED);
  }

  /** A prelude keeps only a flag's last raise, so it looks the same if there were earlier ones. */
  @Test
  void anOutageThatANamesakeEndedInTrimmedHistoryIsUnproven() {
    kind = StampKind.DIRECT;
    ScriptedProbe standby = probe("db");
    standby.probe().flag("up");
    standby.setWall(20_000_000);
    standby.markAlive();
    ScriptedProbe primary = ScriptedProbe.open("run", "db", 2, kind, 1);
    probes.put("primary", primary);
    primary.setWall(10_000_000);
    primary.probe().flag("up").set(true);
    WatchSpec watch = watch("NOT up@db FOR 3s");
    Detection outage =
        detection(
            Map.of(),
            new CutEntry(
                "db",
                history("db"),
                1,
                0,
                1,
                Map.of(),
                false,
                true,
                false,
                null,
                10_000_000L,
                null,
                0));
    StoredRun whole = stored();
    var prelude = new Prelude(history("primary"), primary.length(), 1, primary.bytes());
    var trimmed =
        new StoredRun(
            whole.roster(),
            false,
            lengths,
            whole.reader(),
            Map.of(primary.id(), prelude),
            hostClocks);

    assertThat(verify(watch, outage)).isEqualTo(VERIFIED);
    assertThat(new Verifier(trimmed).verify(watch, outage).outcome()).isEqualTo(UNPROVEN);
  }

  /** A blind watch cannot tell when the flag fell before the trim, so it counts from the trim. */
  @Test
  void anOutageAcrossARestartThatIsDatedFromATrimIsUnproven() {
    kind = StampKind.DIRECT;
    ScriptedProbe db = probe("db");
    db.setWall(1_000_000);
    db.probe().keyedFlag("owns").set(7, true);
    db.setWall(2_000_000);
    db.probe().keyedFlag("owns").set(7, false);
    var prelude = new Prelude(history("db"), db.length(), 2, db.bytes());
    db.setWall(10_000_000);
    db.restart();
    db.setWall(20_000_000);
    db.markAlive();
    StoredRun whole = stored();
    var trimmed =
        new StoredRun(
            whole.roster(), false, lengths, whole.reader(), Map.of(db.id(), prelude), hostClocks);

    assertThat(outageOfTheSecondLife(whole, 2_000_000)).isEqualTo(VERIFIED);
    assertThat(outageOfTheSecondLife(whole, 5_000_000)).isEqualTo(REFUTED);
    assertThat(outageOfTheSecondLife(trimmed, 2_000_000)).isEqualTo(VERIFIED);
    assertThat(outageOfTheSecondLife(trimmed, 5_000_000)).isEqualTo(UNPROVEN);
    assertThat(outageOfTheSecondLife(trimmed, 1_500_000)).isEqualTo(REFUTED);
    assertThat(outageOfTheSecondLife(trimmed, 11_000_000)).isEqualTo(REFUTED);
  }

  private Outcome outageOfTheSecondLife(StoredRun run, long startMicros) {
    CutEntry entry =
        openEntry("db", 3, 3, 4, Map.of("db", 3L))
            .copy()
            .start(3, startMicros, Map.of())
            .end(4, 20_000_000L, true, false)
            .make();
    return new Verifier(run)
        .verify(watch("NOT owns[7]@db FOR 3s"), detection(Map.of(), entry))
        .outcome();
  }

  @Test
  void whatTakesTooMuchHeapIsUnproven() {
    kind = StampKind.DIRECT;
    set("a", true);
    set("b", true);
    Detection found =
        detection(
            Map.of(),
            openEntry("a", 1, 1, 2, Map.of("a", 1L)),
            openEntry("b", 1, 1, 2, Map.of("b", 1L)));

    assertThat(new Verifier(stored(), 1 << 20).verify(watch(BOTH_UP), found).outcome())
        .isEqualTo(VERIFIED);
    assertThat(new Verifier(stored(), 0).verify(watch(BOTH_UP), found).outcome())
        .isEqualTo(UNPROVEN);
  }

  @Test
  void aForkedChildsFirstIntervalStartsAtItsBirth() {
    kind = StampKind.DIRECT;
    set("a", true);
    probes.put("b", ScriptedProbe.openForked("run", "b", 2, kind, probe("a").probe().stamp()));
    CutEntry a = openEntry("a", 1, 1, 2, Map.of("a", 1L));
    String condition = "up@a AND NOT up@b";

    assertThat(verify(condition, a, openEntry("b", 1, 1, 2, Map.of("a", 1L, "b", 1L))))
        .isEqualTo(VERIFIED);
    assertThat(verify(condition, a, openEntry("b", 1, 0, 2, Map.of()))).isEqualTo(REFUTED);
  }

  @Test
  void aRestartStartsNoIntervalOfAForkedChild() {
    kind = StampKind.DIRECT;
    set("a", true);
    probes.put("b", ScriptedProbe.openForked("run", "b", 2, kind, probe("a").probe().stamp()));
    probe("b").restartAfter(null);
    CutEntry a = openEntry("a", 1, 1, 2, Map.of("a", 1L));

    assertThat(verify("up@a AND NOT up@b", a, openEntry("b", 2, 2, 3, Map.of("a", 1L, "b", 2L))))
        .isEqualTo(REFUTED);
  }

  @Test
  void variablesMustBeBoundToTheCutsDistinctProcesses() {
    kind = StampKind.DIRECT;
    probe("a").probe().keyedFlag("lock").set("17", true);
    CutEntry a = openEntry("a", 1, 1, 2, Map.of("a", 1L));
    assertThat(verify(watch("lock[$k]@$p"), detection(Map.of("k", "17", "p", "a"), a)))
        .isEqualTo(VERIFIED);
    assertThat(verify(watch("lock[$k]@$p"), detection(Map.of("k", "017", "p", "a"), a)))
        .isEqualTo(REFUTED);
    assertThat(verify(watch("lock[$k]@$p"), detection(Map.of("p", "a"), a))).isEqualTo(REFUTED);
    assertThat(
            verify(watch("lock[17]@$p AND lock[17]@$q"), detection(Map.of("p", "a", "q", "a"), a)))
        .isEqualTo(REFUTED);
  }

  @Test
  void twoProcessesThatShareANameAreNotBoundAlike() {
    probes.put("old", ScriptedProbe.open("run", "db", 1, StampKind.DIRECT, 0));
    probes.put("new", ScriptedProbe.open("run", "db", 2, StampKind.DIRECT, 0));
    List<CutEntry> cut = new ArrayList<>();
    for (String process : probes.keySet()) {
      set(process, true);
      String label = "db#" + history(process);
      cut.add(
          new CutEntry(
              label,
              history(process),
              1,
              1,
              2,
              Map.of(label, 1L),
              false,
              true,
              false,
              0L,
              0L,
              null,
              0));
    }
    var both = detection(Map.of("a", "db", "b", "db"), cut.toArray(CutEntry[]::new));
    assertThat(verify(watch("up@$a AND up@$b AND $a != $b"), both)).isEqualTo(VERIFIED);
  }

  @Test
  void countsAndConstraintsAreHeldTo() {
    kind = StampKind.DIRECT;
    set("a", true);
    set("b", true);
    CutEntry a = openEntry("a", 1, 1, 2, Map.of("a", 1L));
    CutEntry b = openEntry("b", 1, 1, 2, Map.of("b", 1L));
    assertThat(verify("AT LEAST 2 up@*", a, b)).isEqualTo(VERIFIED);
    assertThat(verify("AT LEAST 1 up@* AND up@a", a, b)).isEqualTo(VERIFIED);
    assertThat(verify("AT LEAST 3 up@*", a, b)).isEqualTo(REFUTED);
    assertThat(verify("AT LEAST 2 up@a*", a, b)).isEqualTo(REFUTED);
    assertThat(verify("AT LEAST 2 NOT up@*", a, b)).isEqualTo(REFUTED);
    Detection onA = detection(Map.of("p", "a"), a);
    assertThat(verify(watch("up@$p AND $p IN a*"), onA)).isEqualTo(VERIFIED);
    assertThat(verify(watch("up@$p AND $p IN b*"), onA)).isEqualTo(REFUTED);

    probe("c").probe().keyedFlag("vote").set("1", true);
    var once = detection(Map.of("x", "1", "y", "1"), openEntry("c", 1, 1, 2, Map.of("c", 1L)));
    assertThat(verify(watch("vote[$x]@c AND vote[$y]@c"), once)).isEqualTo(VERIFIED);
    assertThat(verify(watch("vote[$x]@c AND vote[$y]@c AND $x != $y"), once)).isEqualTo(REFUTED);
  }

  @Test
  void partsAndConjunctsOnKeysAreHeldTo() {
    kind = StampKind.DIRECT;
    probe("c").probe().keyedFlag("vote").set("9,10,n", true);
    var found =
        detection(Map.of("x", "9", "y", "10", "z", "n"), openEntry("c", 1, 1, 2, Map.of("c", 1L)));
    assertThat(verify(watch("vote[$x,$y,$z]@c AND $x < $y"), found)).isEqualTo(VERIFIED);
    assertThat(verify(watch("vote[$y,$x,$z]@c"), found)).isEqualTo(REFUTED);
    for (String wrong : List.of("$x < $y - 1", "$x > 9", "$z >= 0", "$y != 10", "$z IN m*")) {
      assertThat(verify(watch("vote[$x,$y,$z]@c AND " + wrong), found))
          .as(wrong)
          .isEqualTo(REFUTED);
    }
  }

  @Test
  void wallTimesAreHeldToForAndWhileAlive() {
    kind = StampKind.DIRECT;
    set("a", true);
    probe("a").restart();
    set("c", true, false);
    probe("b").setWall(50);
    set("b", true);
    CutEntry b =
        new CutEntry(
            "b", history("b"), 1, 1, 2, Map.of("b", 1L), false, true, false, 50L, 50L, null, 0);
    probe("b").setWall(80);
    probe("b").markAlive();
    assertThat(verify("up@b FOR 30us", b)).isEqualTo(VERIFIED);
    assertThat(verify("up@b FOR 31us", b)).isEqualTo(REFUTED);
    CutEntry died = entry("a", 1, 1, 2, Map.of("a", 1L));
    CutEntry lowered = entry("c", 1, 1, 2, Map.of("c", 1L));
    assertThat(verify(BOTH_UP, died, b)).isEqualTo(VERIFIED);
    assertThat(verify(BOTH_UP + " WHILE ALIVE", died, b)).isEqualTo(REFUTED);
    assertThat(verify("up@b AND up@c WHILE ALIVE", b, lowered)).isEqualTo(VERIFIED);
  }

  /** The checker saw a's interval open at a later time than its end was then given. */
  @Test
  void anEndAfterTheClockWasSetBackRefutesNothing() {
    kind = StampKind.DIRECT;
    set("a", true, false);
    probe("b").setWall(50);
    set("b", true);
    CutEntry a = openEntry("a", 1, 1, 2, Map.of("a", 1L));
    CutEntry b =
        new CutEntry(
            "b", history("b"), 1, 1, 2, Map.of("b", 1L), false, true, false, 50L, 50L, null, 0);
    assertThat(verify(BOTH_UP + " WITHIN 0ms", a, b)).isEqualTo(REFUTED);

    hostClocks = new Clocks(0, List.of(new Clocks.Breach(-100, 100, "it was set back")));

    assertThat(verify(BOTH_UP + " WITHIN 0ms", a, b)).isEqualTo(UNPROVEN);
  }

  @Test
  void theEndOfALifeRefutesAnIntervalThatHadEndedUnlessAnEarlierReleaseDetectedIt() {
    kind = StampKind.DIRECT;
    List<String> early = List.of("killed", "restarted", "closed", "survived", "running");
    early.forEach(process -> set(process, true, false));
    probe("killed").seal();
    probe("restarted").restart();
    probe("closed").probe().close();
    probe("survived").setWall(50);
    probe("survived").seal();
    probe("b").setWall(50);
    set("b", true);
    CutEntry b =
        new CutEntry(
            "b", history("b"), 1, 1, 2, Map.of("b", 1L), false, true, false, 50L, 50L, null, 0);
    List<Outcome> killsOnly = new ArrayList<>();
    List<Outcome> outcomes = new ArrayList<>();
    for (String process : early) {
      WatchSpec watch = watch("up@b AND up@" + process + " WHILE ALIVE");
      Detection old = detection(Map.of(), b, entry(process, 1, 1, 2, Map.of(process, 1L)));
      assertThat(verify(watch, old)).isEqualTo(VERIFIED);
      killsOnly.add(
          verify(
              watch,
              new Detection("w", "0", Map.of(), old.cut(), null, null, true, null, List.of())));
      outcomes.add(
          verify(
              watch,
              new Detection("w", "0", Map.of(), old.cut(), null, null, true, true, List.of())));
    }
    assertThat(killsOnly).containsExactly(REFUTED, REFUTED, VERIFIED, VERIFIED, VERIFIED);
    assertThat(outcomes).containsExactly(REFUTED, REFUTED, REFUTED, VERIFIED, VERIFIED);
  }

  @Test
  void wallTimesAreHeldToWithinAndSince() {
    kind = StampKind.VECTOR;
    set("a", true, false);
    probe("b").setWall(50);
    set("b", true);
    CutEntry a = entry("a", 1, 1, 2, Map.of("a", 1L));
    CutEntry b =
        new CutEntry(
            "b", history("b"), 1, 1, 2, Map.of("b", 1L), false, true, false, 50L, 50L, null, 0);
    assertThat(verify(BOTH_UP + " WITHIN 50us", a, b)).isEqualTo(VERIFIED);
    assertThat(verify(BOTH_UP + " WITHIN 49us", a, b)).isEqualTo(REFUTED);
    assertThat(verify(new WatchSpec("w", BOTH_UP, 1L), detection(Map.of(), a, b)))
        .isEqualTo(REFUTED);
  }

  @ParameterizedTest
  @EnumSource
  void aMatchThatAnUnreadableStampMayUndoIsUnproven(StampKind kind) {
    this.kind = kind;
    set("a", true, false);
    probe("c").probe().accept(new byte[] {1, 2, 3});
    relay("c", "b");
    set("b", true);
    assertThat(
            verify(
                BOTH_UP,
                entry("a", 1, 1, 2, Map.of("a", 1L)),
                openEntry("b", 1, 1, 2, Map.of("b", 1L))))
        .isEqualTo(UNPROVEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withDirectStampsARelaysMissingRecordsLeaveAMatchUnproven(boolean gap) {
    kind = StampKind.DIRECT;
    set("a", true, false);
    if (gap) {
      probe("c").beginGap();
    } else {
      lengths.put(probe("c").id(), probe("c").length());
    }
    relay("a", "c", "b");
    probe("c").endGap();
    set("b", true);
    assertThat(
            verify(
                BOTH_UP,
                entry("a", 1, 1, 2, Map.of("a", 1L)),
                openEntry("b", 1, 1, 2, Map.of("b", 1L))))
        .isEqualTo(UNPROVEN);
  }

  @Test
  void aChangeAfterASendersCloseLeavesAMatchProven() {
    kind = StampKind.DIRECT;
    set("a", true, false);
    set("c", true, false, true);
    probe("c").probe().close();
    set("c", false);
    probe("c").seal();
    probe("c").restart();
    relay("c", "b");
    set("b", true);
    assertThat(
            verify(
                BOTH_UP,
                entry("a", 1, 1, 2, Map.of("a", 1L)),
                openEntry("b", 1, 1, 2, Map.of("b", 1L))))
        .isEqualTo(VERIFIED);
  }

  @ParameterizedTest
  @EnumSource
  void aWideCutIsCheckedByItsJoin(StampKind kind) {
    this.kind = kind;
    List<CutEntry> cut = new ArrayList<>();
    Map<String, Long> join = new HashMap<>();
    for (int i = 0; i < 20; i++) {
      set("w-" + i, true);
      cut.add(openEntry("w-" + i, 1, 1, 2, Map.of()));
      join.put("w-" + i, 1L);
    }
    Detection detection = new Detection("w", "0", Map.of(), cut, join, null, List.of());
    assertThat(verify(watch("ALL up@w-*"), detection)).isEqualTo(VERIFIED);
    join.remove("w-19");
    assertThat(verify(watch("ALL up@w-*"), detection)).isEqualTo(REFUTED);
  }

  @Test
  void aHistoryIsReadAcrossManyBuffers() {
    kind = StampKind.DIRECT;
    for (int i = 0; i < 600_000; i++) {
      set("a", true, false);
    }
    assertThat(probe("a").length()).isGreaterThan(2 << 20);
    assertThat(verify("up@a", entry("a", 600_000, 1_199_999, 1_200_000, Map.of("a", 1_199_999L))))
        .isEqualTo(VERIFIED);
  }

  @ParameterizedTest
  @EnumSource
  void manyDetectionsInAnyOrderCostAFewPassesOverTheHistories(StampKind kind) {
    this.kind = kind;
    Random random = new Random(1);
    List<Verifier.Claim> claims = overlapsAmongGossip(random, 8, 3_000);
    Collections.shuffle(claims, random);
    StoredRun run = stored();
    long storedBytes = lengths.values().stream().mapToLong(length -> length).sum();
    // Among this many histories, each gets a window far smaller than itself.
    LongStream.range(100, 20_000).forEach(history -> lengths.put(history, 0L));
    AtomicLong readBytes = new AtomicLong();
    StoredRun.Reader counting =
        (history, offset, length) -> {
          readBytes.addAndGet(length);
          return run.reader().read(history, offset, length);
        };

    List<Verification> results =
        new Verifier(new StoredRun(run.roster(), false, lengths, counting)).verify(claims);

    assertThat(results.stream().map(Verification::outcome).toList())
        .isEqualTo(claims.stream().map(claim -> Outcome.valueOf(claim.watch().name())).toList());
    assertThat(readBytes.get()).isLessThan(10 * storedBytes);
  }

  /** Each claim's watch is named after the outcome it deserves: a third have a clock off by one. */
  private List<Verifier.Claim> overlapsAmongGossip(Random random, int processes, int overlaps) {
    long[][] clocks = new long[processes][processes];
    List<Verifier.Claim> claims = new ArrayList<>();
    while (claims.size() < overlaps) {
      for (int message = random.nextInt(60); message > 0; message--) {
        int from = random.nextInt(processes);
        int to = random.nextInt(processes);
        relay("p" + from, "p" + to);
        Arrays.setAll(clocks[to], p -> Math.max(clocks[to][p], clocks[from][p]));
      }
      int[] pair = random.ints(0, processes).distinct().limit(2).toArray();
      int error = random.nextInt(3) > 0 ? 0 : random.nextBoolean() ? 1 : -1;
      CutEntry[] cut = new CutEntry[2];
      for (int i = 0; i < 2; i++) {
        int own = pair[i];
        int other = pair[1 - i];
        set("p" + own, true, false);
        long until = clocks[own][own] += 2;
        Map<String, Long> clock =
            Map.of("p" + own, until - 1, "p" + other, clocks[own][other] + i * error);
        cut[i] = entry("p" + own, until / 2, until - 1, until, clock);
      }
      String condition = "up@p" + pair[0] + " AND up@p" + pair[1];
      WatchSpec watch = new WatchSpec((error == 0 ? VERIFIED : REFUTED).name(), condition, null);
      claims.add(new Verifier.Claim(watch, detection(Map.of(), cut)));
    }
    return claims;
  }

  private ScriptedProbe probe(String process) {
    return probes.computeIfAbsent(
        process, name -> ScriptedProbe.open("run", name, probes.size() + 1, kind, 0));
  }

  private void set(String process, boolean... values) {
    for (boolean value : values) {
      probe(process).probe().flag("up").set(value);
    }
  }

  private void relay(String... path) {
    for (int i = 1; i < path.length; i++) {
      probe(path[i]).probe().accept(probe(path[i - 1]).probe().stamp());
    }
  }

  private String history(String process) {
    return HistoryIds.format(probe(process).id());
  }

  private CutEntry entry(
      String process, long number, long from, long until, Map<String, Long> clock) {
    return new CutEntry(
        process,
        history(process),
        number,
        from,
        until,
        clock,
        false,
        false,
        false,
        0L,
        0L,
        null,
        0);
  }

  private CutEntry openEntry(
      String process, long number, long from, long until, Map<String, Long> clock) {
    return new CutEntry(
        process, history(process), number, from, until, clock, false, true, false, 0L, 0L, null, 0);
  }

  private static WatchSpec watch(String condition) {
    return new WatchSpec("w", condition, null);
  }

  private static Detection detection(Map<String, String> bindings, CutEntry... cut) {
    return new Detection("w", "0", bindings, List.of(cut), null, null, List.of());
  }

  private Outcome verify(String condition, CutEntry... cut) {
    return verify(watch(condition), detection(Map.of(), cut));
  }

  private Outcome verify(WatchSpec watch, Detection detection) {
    return new Verifier(stored()).verify(watch, detection).outcome();
  }

  private StoredRun stored() {
    Map<Long, byte[]> bytes =
        probes.values().stream().collect(Collectors.toMap(ScriptedProbe::id, ScriptedProbe::bytes));
    probes.values().forEach(probe -> lengths.putIfAbsent(probe.id(), probe.length()));
    return new StoredRun(
        List.copyOf(probes.keySet()),
        false,
        lengths,
        (history, offset, length) ->
            Arrays.copyOfRange(bytes.get(history), (int) offset, (int) offset + length),
        Map.of(),
        hostClocks);
  }
}
