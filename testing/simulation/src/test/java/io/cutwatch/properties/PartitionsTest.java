package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Copies of partitions move between workers that restart, and now and then too few are left. A
 * restart is proposed only for the keys that it lowers, and one owner rules out {@code ALL NOT}.
 */
@Tag("slow")
class PartitionsTest {
  private static final List<String> WORKERS = List.of("w-0", "w-1", "w-2", "w-3");
  private static final List<String> KEYS = List.of("a,0", "a,1", "b,0");
  private static final String DRIVER = "driver";

  @Test
  void historiesThatGrowBetweenTurnsGiveTheOraclesAnswers() {
    Seeds.check(150, PartitionsTest::generate, new GrowingHistoriesTest()::check);
  }

  @Test
  void killsNamesakesAndTrimsChangeNoAnswerOrNameAGap() {
    new CrossingsTest().checkSeeds(100, PartitionsTest::generate);
  }

  private static Scenario generate(long seed) {
    Random random = Seeds.random(seed);
    int copies = random.nextInt(1, 3);
    var moves = new Moves(random, copies);
    IntStream.range(0, random.nextInt(10, 40)).forEach(turn -> moves.playTurn());
    WORKERS.forEach(worker -> moves.add(worker, new Step.End()));
    moves.add(DRIVER, new Step.End());
    List<Step> timed = Timed.of(new Scenario(moves.steps, List.of())).steps();
    return new Scenario(
        LateWatchesTest.withOpeningTimes(timed),
        List.of(
            watch(random.nextInt(2), copies, random),
            watch(2 + random.nextInt(3), copies, random)));
  }

  private static Watch watch(int form, int copies, Random random) {
    String key = form == 3 || (form < 2 && random.nextBoolean()) ? "$k" : "$t,$n";
    int down = WORKERS.size() - copies + 1;
    List<Term> terms = new ArrayList<>();
    if (form > 2) {
      terms.add(new Term(false, false, "phase", "$p", DRIVER));
    }
    terms.add(new Term(false, false, "wanted", key, DRIVER));
    terms.add(
        switch (form) {
          case 0 -> new Term(false, copies, false, "owns", key, "w-*", Term.Count.FEWER);
          case 1 -> new Term(false, down, true, "owns", key, "w-*");
          default -> new Term(true, true, "owns", key, "w-*");
        });
    int clause = random.nextInt(8);
    return new Watch(
        "few-" + form,
        terms,
        List.of(),
        clause == 0 ? Long.valueOf(random.nextInt(100)) : null,
        clause > 3 ? Long.valueOf(random.nextInt(1, 400)) : null,
        clause == 1,
        null);
  }

  private static final class Moves {
    final List<Step> steps = new ArrayList<>();
    private final Random random;
    private final int slipOdds;

    /** By key. A copy that a restart has lost is made again at its holder's next move. */
    private final List<List<String>> holders = new ArrayList<>();

    Moves(Random random, int copies) {
      this.random = random;
      slipOdds = random.nextInt(3, 20);
      set(DRIVER, "phase", "0", true);
      for (String key : KEYS) {
        List<String> own = new ArrayList<>();
        while (own.size() < copies) {
          own.add(workerBut(own));
          create(own.get(own.size() - 1), key);
        }
        holders.add(own);
        set(DRIVER, "wanted", key, true);
      }
    }

    void playTurn() {
      int key = random.nextInt(KEYS.size());
      switch (random.nextInt(8)) {
        case 0, 1 -> add(workerBut(List.of()), new Step.Restart());
        case 2 -> set(DRIVER, "wanted", KEYS.get(key), random.nextBoolean());
        case 3 -> set(DRIVER, "phase", "" + random.nextInt(2), random.nextBoolean());
        case 4 -> tell(workerBut(List.of()), DRIVER);
        default -> move(holders.get(key), KEYS.get(key));
      }
    }

    private void move(List<String> own, String key) {
      String to = workerBut(own);
      String from = own.set(random.nextInt(own.size()), to);
      create(to, key);
      tell(DRIVER, from);
      set(from, "owns", key, false);
    }

    private void create(String worker, String key) {
      set(worker, "owns", key, true);
      tell(worker, DRIVER);
    }

    private String workerBut(List<String> some) {
      String worker = WORKERS.get(random.nextInt(WORKERS.size()));
      return some.contains(worker) ? workerBut(some) : worker;
    }

    private void set(String process, String flag, String key, boolean up) {
      add(process, new Step.SetFlag(new FlagId(flag, key), up));
    }

    private void tell(String from, String to) {
      if (random.nextInt(slipOdds) > 0) {
        String message = "m" + steps.size();
        add(from, new Step.Send(message));
        add(to, new Step.Receive(message));
      }
    }

    void add(String process, Step.Op op) {
      steps.add(new Step(process, op, null));
    }
  }
}
