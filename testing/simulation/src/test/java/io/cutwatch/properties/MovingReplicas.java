package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The copies of a shard move between processes. The old one mostly goes only once it has heard of
 * the new one.
 */
final class MovingReplicas {
  private static final List<String> ROSTER = List.of("w-0", "w-1", "w-2", "w-3", "w-4");
  private static final FlagId COPY = new FlagId("copy", "7");

  private final List<Step> steps = new ArrayList<>();

  private MovingReplicas() {}

  static Scenario generate(long seed) {
    Random random = Seeds.random(seed);
    int copies = random.nextInt(1, 4);
    var run = new MovingReplicas();
    run.play(random, new ArrayList<>(ROSTER.subList(0, copies)));
    List<Term> terms =
        List.of(
            new Term(false, copies, false, "copy", "$k", "w-*", Term.Count.FEWER),
            new Term(false, false, "checking", "$k", "$a"));
    return new Scenario(
        run.steps,
        List.of(new Watch("few", terms, null, null), new Watch("lately", terms, 20L, null)));
  }

  private void play(Random random, List<String> holders) {
    holders.forEach(holder -> add(holder, new Step.SetFlag(COPY, true)));
    holders.forEach(holder -> ROSTER.forEach(other -> send(holder, other)));
    for (int turn = random.nextInt(5, 40); turn > 0; turn--) {
      String to = ROSTER.get(random.nextInt(ROSTER.size()));
      if (holders.contains(to) || random.nextInt(3) == 0) {
        add(to, new Step.SetFlag(new FlagId("checking", "7"), random.nextBoolean()));
        continue;
      }
      String from = holders.set(random.nextInt(holders.size()), to);
      add(to, new Step.SetFlag(COPY, true));
      send(random.nextInt(12) > 0 ? to : holders.get(random.nextInt(holders.size())), from);
      add(from, new Step.SetFlag(COPY, false));
    }
    ROSTER.forEach(process -> add(process, new Step.End()));
  }

  private void send(String from, String to) {
    String message = "m" + steps.size();
    add(from, new Step.Send(message));
    add(to, new Step.Receive(message));
  }

  private void add(String process, Step.Op op) {
    steps.add(new Step(process, op, 1_000_000 + 10L * steps.size()));
  }
}
