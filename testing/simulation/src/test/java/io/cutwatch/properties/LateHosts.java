package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.properties.Recording.History;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Runs in which locks go on by way of go-betweens, and some hosts ship nothing for a while. */
final class LateHosts {
  private static final List<String> GO_BETWEENS = List.of("a", "b");
  private static final Term A = new Term(false, false, "lock", "$k", "$a");
  private static final Term B = A.on("$b");
  private static final Term AUDIT = new Term(false, false, "audit", "$k", "$b");
  private static final Term NO_AUDIT = new Term(false, true, "audit", "$k", "$a");
  private static final Term TWO = new Term(false, 2, false, "lock", "$k", "w-*");

  static final List<List<Term>> UNCOUNTED =
      List.of(
          List.of(A, B),
          List.of(A, B),
          List.of(A, A.on("w-1")),
          List.of(A, B, A.on("$c")),
          List.of(A, AUDIT),
          List.of(A, B, NO_AUDIT),
          List.of(A, B, NO_AUDIT.on("w-0")),
          List.of(A, B, new Term(false, false, "audit", "$j", "$c")),
          List.of(AUDIT, new Term(true, true, "lock", "$k", "w-*")),
          List.of(new Term(true, false, "lock", "$k", "w-*")));

  static final List<List<Term>> COUNTED =
      List.of(
          List.of(TWO),
          List.of(TWO),
          List.of(new Term(false, 3, false, "lock", "$k", "w-*")),
          List.of(new Term(false, 2, false, "lock", "0", "w-*")),
          List.of(TWO, NO_AUDIT.on("w-0")),
          List.of(new Term(false, 2, true, "lock", "$k", "w-*"), AUDIT.on("w-0")));

  private final Random random;
  private final List<String> roster = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  private LateHosts(long seed) {
    random = Seeds.random(seed);
  }

  static Scenario generate(long seed, List<List<Term>> forms) {
    var maker = new LateHosts(seed);
    maker.takeTurns();
    var plain =
        new Scenario(
            maker.steps, IntStream.range(0, 4).mapToObj(i -> maker.watch("w" + i, forms)).toList());
    return seed >= Scenarios.WITH_GAUGES ? Scenarios.withGauges(plain, maker.random) : plain;
  }

  private Watch watch(String name, List<List<Term>> forms) {
    int clause = random.nextInt(8);
    return new Watch(
        name,
        pick(forms),
        List.of(),
        clause == 0 ? pick(List.of(0L, 100L, 500L)) : null,
        clause == 1 ? pick(List.of(10L, 100L)) : null,
        clause == 2,
        clause == 3 ? pick(steps).wallMicros() : null);
  }

  private void takeTurns() {
    IntStream.range(0, random.nextInt(3, 6)).forEach(i -> roster.add("w-" + i));
    List<String> workers = List.copyOf(roster);
    roster.addAll(GO_BETWEENS);
    roster.forEach(process -> add(process, new Step.Send("from " + process)));
    Step[] holds = new Step[random.nextInt(1, 5)];
    int slipOdds = pick(List.of(3, 6, 15));
    for (int turns = random.nextInt(10, 50); turns > 0; turns--) {
      int key = random.nextInt(holds.length);
      String to = pick(workers);
      var flag = new FlagId(random.nextInt(5) == 0 ? "audit" : "lock", Integer.toString(key));
      Step last = holds[key];
      if (random.nextInt(2 * slipOdds) == 0) {
        add(to, new Step.SetFlag(flag, true));
      }
      if (last != null && last.op() instanceof Step.SetFlag held) {
        boolean dies = random.nextInt(30) == 0;
        add(last.process(), dies ? new Step.Restart() : new Step.SetFlag(held.flag(), false));
        String between = pick(roster);
        if (random.nextInt(slipOdds) > 0) {
          send(last.process(), between);
        }
        // Its stamp may then be later than an end that it has not heard of.
        for (int i = random.nextInt(3) == 0 ? random.nextInt(16) : 0; i > 0; i--) {
          add(between, new Step.SetFlag(new FlagId("busy", null), i % 2 == 0));
        }
        send(between, to);
      }
      holds[key] = add(to, new Step.SetFlag(flag, true));
      while (random.nextBoolean()) {
        send(pick(roster), pick(roster));
      }
    }
    roster.forEach(process -> add(process, new Step.End()));
  }

  private void send(String from, String to) {
    String message = "m" + steps.size();
    add(from, new Step.Send(message));
    add(to, new Step.Receive(message));
  }

  private Step add(String process, Step.Op op) {
    var step = new Step(process, op, 1_000_000 + 10L * steps.size());
    steps.add(step);
    return step;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** For each round, the lengths of the histories that ship. In the last, all of them do. */
  static List<Map<Long, Long>> rounds(Scenario scenario, Recording recording, Random random) {
    List<Map<Long, Long>> rounds = new ArrayList<>();
    Map<Long, Long> written = new LinkedHashMap<>();
    Set<Long> away = new HashSet<>();
    List<String> roster = scenario.roster();
    int roundOdds = 1 + scenario.steps().size() / random.nextInt(4, 20);
    // AT LEAST waits for every process that it counts, so often only the go-betweens leave.
    boolean anyLeaves = random.nextBoolean();
    int leavingOdds = random.nextInt(2, anyLeaves ? 20 : 6);
    boolean someLag = random.nextBoolean();
    int returningOdds = random.nextInt(2, 10);
    for (int step = 0; step < scenario.steps().size(); step++) {
      History own = recording.histories().get(roster.indexOf(scenario.steps().get(step).process()));
      if (own.bytes().length > 0) {
        written.put(own.id(), Math.min(own.bytes().length, recording.lengthAfter(step)));
      }
      if (random.nextInt(roundOdds) == 0) {
        for (long id : written.keySet()) {
          if ((anyLeaves || GO_BETWEENS.contains(recording.history(id).name()))
              && random.nextInt(away.contains(id) ? returningOdds : leavingOdds) == 0
              && !away.remove(id)) {
            away.add(id);
          }
        }
        Map<Long, Long> shipped = new LinkedHashMap<>(written);
        shipped.keySet().removeAll(away);
        shipped.keySet().removeIf(id -> someLag && random.nextInt(6) == 0);
        rounds.add(shipped);
      }
    }
    rounds.add(written);
    return rounds;
  }
}
