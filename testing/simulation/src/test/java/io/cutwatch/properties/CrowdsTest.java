package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.GaugeTest;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Constraint;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Rounds in which a coordinator waits for a crowd, but now and then not for all. A barrier that
 * stood for one too many, or that let one too many pass, would hide a match.
 */
class CrowdsTest {
  private static final String VERSION = "gauge-version";
  private static final FlagId IDLE = new FlagId("idle", "0");

  @ParameterizedTest
  @EnumSource
  void theAnswersAreTheOracles(StampKind kind) {
    Seeds.check(
        kind == StampKind.DIRECT ? 120 : 30,
        CrowdsTest::generate,
        (run, seed) -> WholeHistoryTest.agreesWithOracle(run, kind, seed));
  }

  @Test
  void aRetentionChangesNoAnswer() {
    Seeds.check(
        45,
        CrowdsTest::generate,
        (run, seed) -> new RetentionTest().agreesWithOracle(run, StampKind.DIRECT, seed));
  }

  @Test
  void missingRecordsAndStampsGiveNoWrongAnswer() {
    Set<Fault> faults = Set.of(Fault.SPOOL_FULL, Fault.SPOOL_FREED, Fault.BAD_STAMP);
    Seeds.check(
        45,
        CrowdsTest::generate,
        (run, seed) ->
            DamageTest.survives(run, StampKind.DIRECT, new RandomFaults(seed, faults, 200), seed));
  }

  @Test
  void countsAnswerAsTheOracleDoes() {
    Seeds.check(90, CrowdsTest::generateCounting, new GrowingHistoriesTest()::check);
  }

  private static Scenario generateCounting(long seed) {
    var rounds = new Rounds(Seeds.random(seed));
    IntStream.rangeClosed(1, 4).forEach(rounds::play);
    List<Watch> watches = IntStream.of(5, 6, 7).mapToObj(f -> watch(f, rounds.random)).toList();
    new Scenario(rounds.steps, List.of())
        .unfinished()
        .forEach(process -> rounds.add(process, new Step.End()));
    List<Step> timed = Timed.of(new Scenario(rounds.steps, List.of())).steps();
    return new Scenario(LateWatchesTest.withOpeningTimes(timed), watches);
  }

  private static Scenario generate(long seed) {
    var rounds = new Rounds(Seeds.random(seed));
    for (int round = 1; round <= 10; round++) {
      rounds.play(round);
    }
    List<Watch> watches =
        List.of(watch((int) (seed % 3), rounds.random), watch(3 + (int) (seed % 2), rounds.random));
    return Timed.of(new Scenario(rounds.steps, watches));
  }

  private static Watch watch(int form, Random random) {
    String relation = List.of(">", ">=", "=").get(random.nextInt(3));
    long apart = relation.equals(">") ? 1 : 2;
    List<Term> terms =
        switch (form) {
          case 0 -> List.of(term("writing", "$x", "$a"), term("frozen", "$y", "$b"));
          case 1 ->
              List.of(
                  term(side(GaugeTest.Role.LEFT, relation, apart), "$x", "$a"),
                  term(side(GaugeTest.Role.RIGHT, relation, apart), "$x", "$b"));
          case 3 ->
              List.of(
                  term(side(GaugeTest.Role.LEFT, "!=", 0), "t", "$a"),
                  term(side(GaugeTest.Role.RIGHT, "!=", 0), "t", "$b"),
                  term("holds", "0", "$a"),
                  term("holds", "0", "$b"));
          case 4 ->
              List.of(
                  term(side(GaugeTest.Role.LEFT, relation, apart - 1), "t", "$a"),
                  term(side(GaugeTest.Role.RIGHT, relation, apart - 1), "t", "$b"),
                  term("holds", "1", "$b"));
          case 5 ->
              List.of(
                  new Term(false, 2 + random.nextInt(2), true, "idle", "0", "w-*"),
                  term("testing", "0", "owner"));
          case 6 ->
              List.of(
                  new Term(false, 1, false, "writing", "$x", "w-*"),
                  new Term(false, 1, false, "frozen", "$x", "w-*"));
          case 7 ->
              List.of(
                  new Term(false, 2, false, "waits", "0", "w-*", Term.Count.HOLDS),
                  term("frozen", "" + random.nextInt(1, 5), "owner"));
          default ->
              List.of(
                  term("holds", "$x", "$a"),
                  term("waits", "$y", "$a"),
                  term("holds", "$y", "$b"),
                  term("waits", "$x", "$b"));
        };
    int clause = random.nextInt(6);
    return new Watch(
        "crowd-" + form,
        terms,
        form == 2 ? List.of(new Constraint("$x", "$y")) : List.of(),
        clause == 0 ? Long.valueOf(random.nextInt(3_000)) : null,
        clause == 1 && form % 2 == 1 ? Long.valueOf(100) : null,
        clause == 2,
        null);
  }

  private static String side(GaugeTest.Role role, String relation, long constant) {
    return new GaugeTest(role, VERSION, relation, null, null, constant).name();
  }

  private static Term term(String flag, String key, String process) {
    return new Term(false, false, flag, key, process);
  }

  private static final class Rounds {
    final List<Step> steps = new ArrayList<>();
    final Random random;
    private final List<String> workers = new ArrayList<>();
    private final int lossOdds;
    private String lastHolder = "w-0";

    Rounds(Random random) {
      this.random = random;
      IntStream.range(0, 4 + random.nextInt(6)).forEach(i -> workers.add("w-" + i));
      workers.forEach(worker -> add(worker, new Step.SetFlag(IDLE, true)));
      lossOdds = List.of(10, 30, 100).get(random.nextInt(3));
    }

    void play(int round) {
      Collections.shuffle(workers, random);
      workers.forEach(worker -> tell("owner", random.nextInt(4) == 0 ? "relay" : worker));
      for (String worker : workers) {
        tell("relay", worker);
        tell(random.nextBoolean() ? "owner" : lastHolder, worker);
        add(worker, new Step.SetFlag(new FlagId(VERSION, "t"), true, round));
        hold(worker, "writing", round, () -> lockRows(worker));
        if (random.nextInt(5 * lossOdds) == 0) {
          add(worker, new Step.Restart());
        }
      }
      workers.forEach(worker -> tell(worker, "owner"));
      String freezer = random.nextBoolean() ? "owner" : workers.get(0);
      tell("owner", freezer);
      hold(freezer, "frozen", round, () -> {});
      tell(freezer, "owner");
      add("owner", new Step.SetFlag(new FlagId("testing", "0"), true));
      tell("owner", "relay");
    }

    /** It waits before it has heard of the last holders, and seldom in the wrong order. */
    private void lockRows(String worker) {
      int first = random.nextInt(8) == 0 ? 1 : 0;
      Runnable grant = () -> tell(lastHolder, worker);
      hold(worker, "waits", first, grant);
      add(worker, new Step.SetFlag(IDLE, false));
      hold(
          worker,
          "holds",
          first,
          () -> {
            add(worker, new Step.SetFlag(IDLE, true));
            hold(worker, "waits", 1 - first, grant);
            hold(worker, "holds", 1 - first, () -> {});
          });
      lastHolder = worker;
    }

    private void hold(String process, String flag, int key, Runnable meanwhile) {
      add(process, new Step.SetFlag(new FlagId(flag, "" + key), true));
      meanwhile.run();
      add(process, new Step.SetFlag(new FlagId(flag, "" + key), false));
    }

    private void tell(String from, String to) {
      if (!from.equals(to) && random.nextInt(lossOdds) > 0) {
        String message = "m" + steps.size();
        add(from, new Step.Send(message));
        add(to, new Step.Receive(message));
      }
    }

    private void add(String process, Step.Op op) {
      steps.add(new Step(process, op, null));
    }
  }
}
