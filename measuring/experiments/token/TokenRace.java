package io.cutwatch.benchmarks.checker;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Races ways to check an {@code ALL} watch on a run from {@link Pulses}, in turn. All must give the
 * same answers. Arguments: the directory, the number of rounds after one to warm up, and entries
 * such as {@code single} or {@code token:SHARDS:HOP_MICROS}.
 */
public final class TokenRace {
  private final Recording recording;
  private final Histories histories;
  private final Map<String, List<Long>> answers = new HashMap<>();

  private TokenRace(Path directory) throws Exception {
    recording = Recording.read(directory);
    histories = new Histories(directory, recording.processes());
  }

  public static void main(String[] args) throws Exception {
    TokenRace race = new TokenRace(Path.of(args[0]));
    for (int round = 0; round <= Integer.parseInt(args[1]); round++) {
      for (String entry : List.of(args).subList(2, args.length)) {
        StringBuilder line = new StringBuilder(round == 0 ? "warm-up " : "");
        line.append(race.recording.processes()).append(' ').append(entry);
        for (String flag : Pulses.NEVER_HELD) {
          line.append(" | ").append(race.heat(entry, flag));
        }
        System.out.println(line.append(" | ").append(race.heat(entry, Pulses.PLANTED)));
      }
    }
  }

  /** The planted match is looked for live, and the others from a backlog. */
  private String heat(String entry, String flag) throws InterruptedException {
    boolean planted = flag.equals(Pulses.PLANTED);
    String[] words = entry.split(":");
    long hopNanos = words.length > 1 ? Long.parseLong(words[2]) * 1000 : 0;
    Track track = new Track(recording, histories, flag, planted, hopNanos);
    System.gc();
    switch (words[0]) {
      case "single" -> new SingleChecker(track);
      case "token" -> new TokenRing(track, Integer.parseInt(words[1]));
      default -> throw new IllegalArgumentException("no such entry: " + entry);
    }
    Track.Finish finish = track.run();
    List<Long> first = answers.computeIfAbsent(flag, any -> finish.intervals());
    if (!first.equals(finish.intervals()) || first.isEmpty() == planted) {
      throw new AssertionError(entry + " gave a wrong answer for " + flag);
    }
    int shipments = track.shipments() - (planted ? Pulses.SHIPMENTS_AFTER_PLANT + 1 : 0);
    double messages = (double) recording.messages() * shipments / track.shipments();
    String speed =
        planted
            ? "delay %.1f ms".formatted((finish.nanos() - Track.nanosOf(shipments)) / 1e6)
            : "%.1f M/s".formatted(messages * 1e3 / finish.nanos());
    return "%s: %s, busiest %.1f ns, all %.1f ns, %d hops"
        .formatted(
            flag,
            speed,
            track.busiestCpuNanos() / messages,
            track.allCpuNanos() / messages,
            track.hops.get());
  }
}
