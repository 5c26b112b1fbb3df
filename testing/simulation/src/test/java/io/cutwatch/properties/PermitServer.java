package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A server gives the threads of a few workers permits, and now and then one too many. Its messages
 * overtake each other.
 */
final class PermitServer {
  private static final String SERVER = "a";

  private final Random random;
  private final int permits;
  private final int[] free;
  private final List<Step> steps = new ArrayList<>();
  private final List<Runnable> underWay = new ArrayList<>();

  private PermitServer(long seed) {
    random = Seeds.random(seed);
    permits = random.nextInt(1, 5);
    free = new int[random.nextInt(1, 4)];
    Arrays.fill(free, permits);
  }

  static Scenario generate(long seed) {
    var server = new PermitServer(seed);
    server.play();
    return new Scenario(
        server.steps, IntStream.range(0, 4).mapToObj(i -> server.watch("w" + i)).toList());
  }

  private Watch watch(String name) {
    if (random.nextInt(4) == 0) {
      return new Watch(
          name,
          List.of(new Term(false, 2, false, "paid", "$k", "w-*", Term.Count.TWICE)),
          null,
          null);
    }
    boolean overAllKeys = permits * free.length < 5 && random.nextInt(3) == 0;
    var term =
        new Term(
            false,
            1 + permits * (overAllKeys ? free.length : 1),
            false,
            "permit",
            overAllKeys ? "*" : "$k",
            "w-*",
            Term.Count.HOLDS);
    int clause = random.nextInt(7);
    return new Watch(
        name,
        clause == 3
            ? List.of(term, new Term(false, false, "testing", null, SERVER))
            : List.of(term),
        List.of(),
        clause == 0 ? Long.valueOf(random.nextLong(200)) : null,
        clause == 1 ? Long.valueOf(20) : null,
        clause == 2,
        null);
  }

  private void play() {
    List<String> roster =
        Stream.concat(
                Stream.of(SERVER), IntStream.range(0, random.nextInt(1, 6)).mapToObj(i -> "w-" + i))
            .toList();
    roster.forEach(process -> add(process, new Step.Send("from " + process)));
    int slipOdds = random.nextInt(10, 200);
    for (int turn = random.nextInt(50, 400); turn > 0; turn--) {
      int key = random.nextInt(free.length);
      String worker = roster.get(random.nextInt(1, roster.size()));
      if (random.nextInt(150) == 0) {
        add(worker, new Step.Restart());
      } else if (random.nextInt(60) == 0) {
        add(SERVER, new Step.SetFlag(new FlagId("testing", null), random.nextBoolean()));
      } else if ((free[key] > 0 && random.nextBoolean()) || random.nextInt(slipOdds) == 0) {
        grant(worker, key, random.nextInt(slipOdds) < 5);
      } else if (!underWay.isEmpty()) {
        underWay.remove(random.nextInt(underWay.size())).run();
      }
    }
    roster.forEach(process -> add(process, new Step.End()));
  }

  private void grant(String worker, int key, boolean paysAgain) {
    var permit = new FlagId("permit", Integer.toString(key));
    long thread = steps.size();
    var paid =
        new FlagId("paid", (key == 0 ? "" : "payment-") + (paysAgain ? random.nextInt(2) : thread));
    free[key]--;
    send(
        SERVER,
        worker,
        () -> {
          add(worker, new Step.SetFlag(permit, true, thread));
          underWay.add(
              () -> {
                add(worker, new Step.SetFlag(paid, true, thread));
                add(worker, new Step.SetFlag(paid, false, thread));
                add(worker, new Step.SetFlag(permit, false, thread));
                send(worker, SERVER, () -> free[key]++);
              });
        });
  }

  private void send(String from, String to, Runnable then) {
    String message = "m" + steps.size();
    add(from, new Step.Send(message));
    underWay.add(
        () -> {
          add(to, new Step.Receive(message));
          then.run();
        });
  }

  private void add(String process, Step.Op op) {
    steps.add(new Step(process, op, 1_000_000 + 10L * steps.size()));
  }
}
