package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Constraint;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One account has hundreds of tokens, which reach what the short families of other tests do not.
 */
@Tag("slow")
class LongFamiliesTest {
  private static final int WRITES = 500;

  @Test
  void theAnswersAreTheOracles() {
    Seeds.check(
        12,
        LongFamiliesTest::batches,
        (run, seed) -> WholeHistoryTest.agreesWithOracle(run, StampKind.DIRECT, seed));
  }

  @Test
  void soTheyAreWithARetention() {
    Seeds.check(
        12,
        LongFamiliesTest::batches,
        (run, seed) -> new RetentionTest().agreesWithOracle(run, StampKind.DIRECT, seed));
  }

  @Test
  void twoOrdersAtOnceGiveTheOraclesAnswers() {
    Seeds.check(
        18,
        LongFamiliesTest::versions,
        (run, seed) -> {
          WholeHistoryTest.agreesWithOracle(run, StampKind.DIRECT, seed);
          new RetentionTest().agreesWithOracle(run, StampKind.DIRECT, seed);
        });
  }

  /** Stores that seldom talk accept rising versions under rising tokens, and a few stale ones. */
  private static Scenario versions(long seed) {
    Random random = Seeds.random(seed);
    List<Step> steps = new ArrayList<>();
    long token = random.nextInt(3) * 1_000L - 1_010;
    for (int version = 0; version < 60; version++) {
      token += random.nextInt(3);
      long used = token - (random.nextInt(15) == 0 ? random.nextInt(6) : 0);
      String store = "w-" + random.nextInt(3);
      var accepted = new FlagId("accepted", "k," + used + "," + version);
      add(steps, store, new Step.SetFlag(accepted, true));
      if (random.nextInt(5) == 0) {
        add(steps, store, new Step.SetFlag(accepted, false));
        tell(steps, store, "store");
        tell(steps, "store", "w-" + random.nextInt(3));
      }
    }
    List<Term> terms =
        List.of(
            new Term(false, false, "accepted", "$k,$x,$i", "$a"),
            new Term(false, false, "accepted", "$k,$y,$j", "$b"));
    List<Constraint> orders =
        List.of(new Constraint("$x", "<", "$y", 0), new Constraint("$i", ">", "$j", 0));
    return new Scenario(
        steps, List.of(new Watch("fence", terms, null, null).withConstraints(orders)));
  }

  /**
   * Clients begin a batch of writes, and end them all. The store then marks a newer token, and a
   * replica may before it has heard of them.
   */
  private static Scenario batches(long seed) {
    Random random = Seeds.random(seed);
    int mostAtOnce = List.of(3, 60, 400).get((int) (seed % 3));
    int usesOfAToken = random.nextBoolean() ? 2 : 50;
    List<Step> steps = new ArrayList<>();
    List<Step> open = new ArrayList<>();
    int token = 0;
    for (int writes = 0; writes < WRITES; ) {
      for (int left = 1 + random.nextInt(mostAtOnce); left > 0; left--, writes++) {
        token += random.nextInt(usesOfAToken) == 0 ? 1 : 0;
        int used = random.nextInt(40) == 0 ? random.nextInt(token + 1) : token;
        String client = "w-" + random.nextInt(2);
        var writing = new FlagId("writing", "k," + used + "," + writes % 3);
        add(steps, client, new Step.SetFlag(writing, true));
        open.add(new Step(client, new Step.SetFlag(writing, false), null));
        if (random.nextInt(20) == 0) {
          talk(steps);
        }
      }
      while (open.size() > (random.nextInt(4) == 0 ? 1 : 0)) {
        Step end = open.remove(random.nextInt(open.size()));
        add(steps, end.process(), end.op());
      }
      talk(steps);
      if (mostAtOnce > 3 || random.nextInt(10) == 0) {
        add(steps, "store", new Step.SetFlag(new FlagId("wrote", "k," + ++token), true));
        if (random.nextBoolean()) {
          add(steps, "replica", new Step.SetFlag(new FlagId("wrote", "k," + token), true));
        }
        tell(steps, "w-1", "replica");
      }
    }
    Watch fence =
        new Watch(
            "fence",
            List.of(
                new Term(false, false, "writing", "$k,$x,$i", "$a"),
                new Term(false, false, "wrote", "$k,$y", "$b")),
            random.nextInt(3) == 0 ? 100L : null,
            null);
    return new Scenario(
        steps, List.of(fence.withConstraints(List.of(new Constraint("$x", "<", "$y", 0)))));
  }

  private static void talk(List<Step> steps) {
    List<String> ring = List.of("w-0", "w-1", "store", "w-0", "w-1");
    for (int i = 1; i < ring.size(); i++) {
      tell(steps, ring.get(i - 1), ring.get(i));
    }
  }

  private static void tell(List<Step> steps, String from, String to) {
    String message = "m" + steps.size();
    add(steps, from, new Step.Send(message));
    add(steps, to, new Step.Receive(message));
  }

  private static void add(List<Step> steps, String process, Step.Op op) {
    steps.add(new Step(process, op, 1_000_000L + 10L * steps.size()));
  }
}
