package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Timed scenarios of a driver and its workers, under watches about most or all of them. */
final class Workers {
  private Workers() {}

  /** Workers mostly raise their keys and keep them, and some restart. */
  static Scenario talking(long seed) {
    Random random = Seeds.random(seed);
    List<String> workers =
        IntStream.range(0, random.nextInt(2, 10)).mapToObj(i -> "w-" + i).toList();
    List<Step> steps = new ArrayList<>();
    int length = random.nextInt(20, 150);
    for (int i = 0; i < length; i++) {
      String one = i < workers.size() ? workers.get(i) : pick(workers, random);
      String key = "k" + random.nextInt(2);
      int deed = random.nextInt(24);
      if (deed < 10) {
        steps.add(set(one, "busy", key, deed > 0));
      } else if (deed < 13) {
        steps.add(set(one, "owns", key, true));
        steps.add(set(one, "owns", key, random.nextInt(8) == 0));
      } else if (deed < 15) {
        steps.add(set("driver", "wanted", key, random.nextInt(4) > 0));
      } else if (deed == 15 && random.nextInt(3) == 0) {
        steps.add(new Step(one, new Step.Restart(), null));
      }
      steps.add(new Step(random.nextBoolean() ? "driver" : one, new Step.Send("m" + i), null));
      steps.add(new Step(pick(workers, random), new Step.Receive("m" + i), null));
    }
    return withClauses(steps, wideForms(workers.size()), 10L * length, random);
  }

  /**
   * A driver moves two keys among workers, and as many permits as there are keys. Mostly one holder
   * lets go and says so before the next is told. Some overlap, are slow, or die with the key.
   */
  static Scenario handingOver(long seed) {
    Random random = Seeds.random(seed);
    List<String> workers =
        IntStream.range(0, random.nextInt(3, 8)).mapToObj(i -> "w-" + i).toList();
    List<Step> steps = new ArrayList<>();
    workers.forEach(worker -> steps.add(set(worker, "owns", "k0", false)));
    int permits = random.nextInt(1, 4);
    List<Deque<Step>> lanes = new ArrayList<>();
    for (int lane = 0; lane < 2 * permits; lane++) {
      lanes.add(handOvers("k" + lane % 2, "m" + lane, workers, random));
    }
    for (int left = random.nextInt(30, 200); left > 0; left--) {
      steps.add(pick(lanes, random).remove());
      if (random.nextInt(8) == 0) {
        steps.add(set("driver", "wanted", "k" + random.nextInt(2), random.nextInt(4) > 0));
      } else if (random.nextInt(40) == 0) {
        steps.add(set(pick(workers, random), "wanted", "k0", random.nextBoolean()));
      }
    }
    steps.add(set("driver", "wanted", "k1", true));
    var wanted = new Term(false, false, "wanted", "$k", "driver");
    var unowned = new Term(true, true, "owns", "$k", "w-*");
    List<List<Term>> forms =
        List.of(
            List.of(wanted, unowned),
            List.of(unowned, wanted),
            List.of(wanted, new Term(false, false, "wanted", "$k", "w-0"), unowned),
            List.of(new Term(false, permits + 1, false, "owns", "$k", "w-*")),
            List.of(new Term(false, permits + 1, false, "owns", "$k", "w-*", Term.Count.HOLDS)),
            List.of(new Term(false, false, "wanted", "$k", "$a"), unowned),
            List.of(wanted, new Term(false, permits, false, "owns", "$k", "w-*", Term.Count.FEWER)),
            List.of(wanted, new Term(false, 2, false, "owns", "$k", "w-*", Term.Count.HOLDS)),
            List.of(
                new Term(false, 1, false, "wanted", "$k", "w-*"),
                new Term(false, 1, false, "busy", "$k", "w-*")));
    return withClauses(steps, forms, 5L * steps.size(), random);
  }

  private static Deque<Step> handOvers(String key, String lane, List<String> all, Random random) {
    Deque<Step> steps = new ArrayDeque<>();
    String holder = null;
    for (int turn = 0; steps.size() < 200; turn++) {
      String next = pick(all, random);
      boolean overlaps = random.nextInt(10) == 0;
      if (holder != null && !overlaps) {
        steps.add(
            random.nextInt(12) == 0
                ? new Step(holder, new Step.Restart(), null)
                : set(holder, "owns", key, false));
        if (random.nextInt(12) > 0) {
          tell(holder, "driver", lane + " released " + turn, steps);
        }
      }
      tell("driver", next, lane + " granted " + turn, steps);
      steps.add(set(next, "owns", key, true));
      if (holder != null && overlaps) {
        tell(next, holder, lane + " took over " + turn, steps);
        steps.add(set(holder, "owns", key, false));
      }
      IntStream.range(0, random.nextInt(6))
          .forEach(wait -> steps.add(set(next, "busy", key, wait % 2 == 0)));
      holder = next;
    }
    return steps;
  }

  private static void tell(String from, String to, String message, Deque<Step> steps) {
    steps.add(new Step(from, new Step.Send(message), null));
    steps.add(new Step(to, new Step.Receive(message), null));
  }

  private static Scenario withClauses(
      List<Step> steps, List<List<Term>> forms, long mostMicros, Random random) {
    new Scenario(steps, List.of())
        .unfinished()
        .forEach(process -> steps.add(new Step(process, new Step.End(), null)));
    List<Step> timed = Timed.of(new Scenario(steps, List.of())).steps();
    List<Watch> watches = new ArrayList<>();
    for (List<Term> terms : forms) {
      long micros = random.nextLong(mostMicros);
      int clause = random.nextInt(5);
      watches.add(
          new Watch(
              "wide-" + watches.size(),
              terms,
              List.of(),
              clause == 0 ? Long.valueOf(0) : null,
              clause == 1 || clause == 2 ? Long.valueOf(micros) : null,
              random.nextInt(5) == 0,
              random.nextInt(5) == 0 ? pick(timed, random).wallMicros() : null));
    }
    return new Scenario(LateWatchesTest.withOpeningTimes(timed), watches);
  }

  private static List<List<Term>> wideForms(int workers) {
    int most = Math.max(2, workers - 1);
    var wanted = new Term(false, false, "wanted", "$k", "driver");
    return List.of(
        List.of(new Term(true, false, "busy", "$k", "w-*")),
        List.of(new Term(true, false, "busy", "k0", "w-*")),
        List.of(new Term(true, true, "owns", "k0", "w-*")),
        List.of(wanted, new Term(true, true, "owns", "$k", "w-*")),
        List.of(wanted, new Term(false, most, true, "owns", "$k", "w-*")),
        List.of(new Term(false, most, false, "busy", "$k", "w-*")),
        List.of(new Term(false, most, false, "busy", "$k", "w-*", Term.Count.HOLDS)),
        List.of(wanted, new Term(false, 2, true, "busy", "$k", "w-*")));
  }

  private static Step set(String process, String flag, String key, boolean value) {
    return new Step(process, new Step.SetFlag(new FlagId(flag, key), value), null);
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
