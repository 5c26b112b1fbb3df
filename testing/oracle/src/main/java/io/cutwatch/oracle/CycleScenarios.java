package io.cutwatch.oracle;

import static io.cutwatch.oracle.Vocabulary.pick;
import static io.cutwatch.oracle.Vocabulary.pickRate;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Makes executions whose keys are arcs. Most arcs agree with one order of the vertices, so that
 * rings are rare, long and late. Each step has its own time.
 */
public final class CycleScenarios {
  public static final String FLAG = "waits";

  private static final List<String> PROCESSES = List.of("w-1", "w-2", "a", "b", "w-3");
  private static final List<String> AWKWARD_VERTICES = List.of("0", "017", "17", "clé 1", "t");

  private final Random random;
  private final List<Step> steps = new ArrayList<>();
  private final List<Step> raised = new ArrayList<>();
  private final List<String> messages = new ArrayList<>();
  private final List<String> living;
  private final int vertices;
  private final double backwardRate;
  private final double lowerRate;
  private final double holderRate;

  private CycleScenarios(long seed, int mostVertices) {
    random = new Random(new SplittableRandom(seed).nextLong());
    living = new ArrayList<>(PROCESSES.subList(0, random.nextInt(1, PROCESSES.size() + 1)));
    vertices = random.nextInt(2, mostVertices + 1);
    backwardRate = pickRate(random, 0.03, 0.1, 0.3, 0.5);
    lowerRate = pickRate(random, 0.2, 0.4, 0.5);
    holderRate = pickRate(random, 0, 0, 0.5);
  }

  /** Its one watch only has the flag declared. */
  public static Scenario generate(long seed, int mostVertices, int mostSteps) {
    var maker = new CycleScenarios(seed, mostVertices);
    maker.play(maker.random.nextInt(mostSteps / 3, mostSteps));
    var term = new Watch.Term(false, false, FLAG, "$k", "$a");
    return new Scenario(maker.steps, List.of(new Watch("flags", List.of(term), null, null)));
  }

  private void play(int length) {
    double mishapRate = pickRate(random, 0, 1, 4) / length;
    living.forEach(this::send);
    while (steps.size() < length && !living.isEmpty()) {
      String process = pick(random, living);
      if (chance(mishapRate)) {
        add(process, new Step.Restart());
      } else if (chance(mishapRate / 2)) {
        add(process, new Step.End());
        living.remove(process);
      } else if (chance(0.15)) {
        send(process);
      } else if (chance(0.2)) {
        int recent = random.nextInt(Math.min(3, messages.size()));
        add(process, new Step.Receive(messages.get(messages.size() - 1 - recent)));
      } else if (!raised.isEmpty() && chance(lowerRate)) {
        lower(raised.remove(random.nextInt(raised.size())));
      } else {
        long holder = chance(holderRate) ? random.nextInt(1, 3) : 0;
        raised.add(add(process, new Step.SetFlag(new FlagId(FLAG, key()), true, holder)));
      }
    }
    boolean allEnd = chance(0.8);
    living.stream().filter(any -> allEnd || chance(0.5)).forEach(p -> add(p, new Step.End()));
  }

  private void lower(Step rise) {
    if (living.contains(rise.process()) && rise.op() instanceof Step.SetFlag set) {
      add(rise.process(), new Step.SetFlag(set.flag(), false, set.number()));
    }
  }

  private String key() {
    int low = random.nextInt(vertices - 1);
    int high = Math.min(vertices - 1, low + 1 + random.nextInt(1 + random.nextInt(4)));
    if (chance(0.02)) {
      return pick(random, List.of(name(low), name(low) + "," + name(low), "0,17,0"));
    }
    return chance(backwardRate)
        ? name(Math.min(vertices - 1, high + random.nextInt(3))) + "," + name(low)
        : name(low) + "," + name(high);
  }

  private static String name(int vertex) {
    return vertex < AWKWARD_VERTICES.size() ? AWKWARD_VERTICES.get(vertex) : "tx-" + vertex;
  }

  private void send(String process) {
    messages.add("m" + steps.size());
    add(process, new Step.Send(messages.get(messages.size() - 1)));
  }

  private Step add(String process, Step.Op op) {
    steps.add(new Step(process, op, 1_000_000 + 10L * steps.size()));
    return steps.get(steps.size() - 1);
  }

  private boolean chance(double rate) {
    return random.nextDouble() < rate;
  }
}
