package io.cutwatch.benchmarks.checker;

import io.cutwatch.probe.Flag;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Holds the token to the product's answers on small random runs, while tokens are lost, duplicated
 * and reordered, and checkers restart with nothing. Arguments: a directory, and a number of seeds.
 */
public final class LostTokens {
  private static final String FLAG = "up";
  private static final int PATIENCE_STEPS = 60;
  private static final int FAULTY_STEPS = 3_000;
  private static final int MAX_STEPS = 100_000;

  private record Letter(int checker, Token token) {}

  private final SplittableRandom random;
  private final Recording recording;
  private final Histories histories;
  private final List<TokenChecker> checkers = new ArrayList<>();
  private final List<Letter> inFlight = new ArrayList<>();
  private final int[] shipmentsRead;
  private int faults;

  private LostTokens(Path directory, long seed) throws IOException {
    random = new SplittableRandom(seed);
    recording = record(directory, 2 + random.nextInt(19));
    histories = new Histories(directory, recording.processes());
    shipmentsRead = new int[2 + random.nextInt(15)];
    IntStream.range(0, shipmentsRead.length).forEach(i -> checkers.add(start(i)));
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    int seeds = Integer.parseInt(args[1]);
    int matches = 0;
    int faults = 0;
    for (int seed = 0; seed < seeds; seed++) {
      LostTokens test = new LostTokens(Path.of(args[0]), seed);
      Track track = new Track(test.recording, test.histories, FLAG, false, 0);
      new SingleChecker(track);
      List<Long> expected = track.run().intervals();
      test.check(expected, seed);
      matches += expected.isEmpty() ? 0 : 1;
      faults += test.faults;
    }
    System.out.printf("%d runs agree: %d with a match, %d faults%n", seeds, matches, faults);
  }

  private Recording record(Path directory, int processes) throws IOException {
    World world = new World(processes, random.nextLong());
    List<Flag> flags =
        IntStream.range(0, processes).mapToObj(p -> world.probe(p).flag(FLAG)).toList();
    double upShare = random.nextDouble(0.1, 0.9);
    double messageShare = random.nextDouble(0.3, 0.99);
    for (int tick = random.nextInt(400); tick >= 0; tick--) {
      for (int action = 0; action < processes; action++) {
        int process = random.nextInt(processes);
        if (random.nextDouble() < messageShare) {
          world.later(world.letter(process, random.nextInt(processes)));
        } else {
          flags.get(process).set(random.nextDouble() < upShare);
        }
      }
      world.tick();
    }
    world.finish(directory);
    return Recording.simulated(processes, world.messages, Map.of(), world.lengths, List.of());
  }

  private TokenChecker start(int index) {
    shipmentsRead[index] = 0;
    return new TokenChecker(
        histories,
        FLAG,
        index,
        shipmentsRead.length,
        PATIENCE_STEPS,
        (checker, token) -> inFlight.add(new Letter(checker, token)));
  }

  private void check(List<Long> expected, int seed) {
    for (int step = 0; step < MAX_STEPS; step++) {
      int index = random.nextInt(checkers.size());
      if (step < FAULTY_STEPS && random.nextInt(10) == 0) {
        injure(index);
      }
      if (!inFlight.isEmpty() && random.nextBoolean()) {
        Letter letter = inFlight.remove(random.nextInt(inFlight.size()));
        checkers.get(letter.checker).receive(letter.token);
      }
      if (random.nextInt(3) == 0) {
        read(index, shipmentsRead[index] + 1);
      }
      checkers.get(index).step(step);
      if (checkers.get(index).isDecided()) {
        IntStream.range(0, checkers.size()).forEach(i -> read(i, Integer.MAX_VALUE));
        List<Long> answer = checkers.get(index).answer(checkers);
        if (!answer.equals(expected)) {
          throw new AssertionError("seed " + seed + ": " + answer + ", not " + expected);
        }
        return;
      }
    }
    throw new AssertionError("seed " + seed + ": no answer");
  }

  private void injure(int index) {
    if (random.nextInt(10) == 0) {
      checkers.set(index, start(index));
      faults++;
    } else if (!inFlight.isEmpty()) {
      Letter lost = inFlight.remove(random.nextInt(inFlight.size()));
      if (random.nextBoolean()) {
        inFlight.addAll(List.of(lost, lost));
      }
      faults++;
    }
  }

  private void read(int index, int shipments) {
    shipmentsRead[index] = Math.min(shipments, recording.lengths().size());
    checkers.get(index).read(recording.lengths().get(shipmentsRead[index] - 1));
  }
}
