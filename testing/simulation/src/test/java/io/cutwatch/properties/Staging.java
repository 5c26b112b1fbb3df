package io.cutwatch.properties;

import io.cutwatch.checker.index.Shortcuts;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.oracle.Step;
import io.cutwatch.probe.StampKind;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * How a scenario's processes are run. No history is lost.
 *
 * @param aliases the processes that open their probes under another's name
 * @param hasRoster the roster is given at the start
 * @param givesUp nothing is kept for a process that has ended
 */
record Staging(
    StampKind stamps,
    boolean live,
    boolean killed,
    Map<String, String> aliases,
    boolean hasRoster,
    boolean givesUp,
    Thresholds thresholds)
    implements Faults {

  static Staging draw(Random random) {
    boolean live = random.nextInt(4) > 0;
    return new Staging(
        random.nextInt(3) == 0 ? StampKind.VECTOR : StampKind.DIRECT,
        live,
        live && random.nextBoolean(),
        switch (random.nextInt(8)) {
          case 0 -> Map.of("b", "a");
          case 1 -> Map.of("w-2", "w-1");
          case 2 -> Map.of("w-2", "a", "w-1", "a");
          default -> Map.of();
        },
        random.nextInt(4) > 0,
        random.nextInt(4) == 0,
        Limits.draw(random, 0));
  }

  /** Each is as usual, off, or so low that a small run takes it. */
  static Shortcuts shortcuts(long seed) {
    Random random = Seeds.random(seed);
    Shortcuts usual = Shortcuts.USUAL;
    return new Shortcuts(
        vary(random, usual.turnsBeforePrompt()),
        vary(random, usual.turnsToShare()),
        vary(random, usual.crowd()),
        vary(random, usual.visitsToSort()),
        vary(random, usual.effortToYield()),
        vary(random, usual.questionsPerGoBetween()),
        random.nextInt(3) == 0 ? 8 << random.nextInt(6) : Shortcuts.OFF);
  }

  private static int vary(Random random, int usual) {
    return new int[] {0, 0, 1, 2, usual, Shortcuts.OFF}[random.nextInt(6)];
  }

  @Override
  public Set<Fault> before(Step step) {
    return Set.of();
  }

  @Override
  public boolean sealsAtOnce() {
    return true;
  }

  @Override
  public String nameOf(String process) {
    return aliases.getOrDefault(process, process);
  }

  /** Whether a process may take part that a base, or a count, has not allowed for. */
  boolean hasStrangers() {
    return !hasRoster || givesUp || !aliases.isEmpty();
  }
}
