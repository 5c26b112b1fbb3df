package io.cutwatch.load.rig;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Mark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What some of the service's JVMs have done since they started.
 *
 * @param micros the mean of the wall times at which they were asked
 * @param counts by {@link Counter}
 * @param marks those made since they were last asked
 * @param phases once an alternating run has stopped: each phase's CPU nanoseconds, then its
 *     messages
 */
public record Progress(
    int jvms, long micros, List<Long> counts, List<Mark> marks, List<Long> phases) {
  private static final int COUNTERS = Counter.values().length;

  static Progress parse(String answer) {
    List<String> words = Arrays.asList(answer.split(" ", -1));
    List<String> rest = words.subList(1 + COUNTERS, words.size());
    return new Progress(
        1,
        Long.parseLong(words.get(0)),
        words.subList(1, 1 + COUNTERS).stream().map(Long::valueOf).toList(),
        rest.stream().filter(word -> word.contains(",")).map(Mark::fromWord).toList(),
        rest.stream().filter(word -> !word.contains(",")).map(Long::valueOf).toList());
  }

  public static Progress sum(List<Progress> parts) {
    int jvms = parts.stream().mapToInt(Progress::jvms).sum();
    long origin = parts.get(0).micros;
    long offsets = parts.stream().mapToLong(part -> (part.micros - origin) * part.jvms).sum();
    List<Mark> marks = new ArrayList<>();
    parts.forEach(part -> marks.addAll(part.marks));
    return new Progress(
        jvms,
        origin + offsets / jvms,
        sums(parts, Progress::counts),
        marks,
        sums(parts, Progress::phases));
  }

  private static List<Long> sums(List<Progress> parts, Function<Progress, List<Long>> numbers) {
    return IntStream.range(0, numbers.apply(parts.get(0)).size())
        .mapToObj(i -> parts.stream().mapToLong(part -> numbers.apply(part).get(i)).sum())
        .toList();
  }

  /** The same with this added to every time. */
  Progress shifted(long byMicros) {
    List<Mark> moved =
        marks.stream()
            .map(
                m ->
                    new Mark(
                        m.subject(), m.flag(), m.process(), m.interval(), m.micros() + byMicros))
            .toList();
    return new Progress(jvms, micros + byMicros, counts, moved, phases);
  }

  @SuppressWarnings("EnumOrdinal") // Both ends are the same build.
  public long count(Counter counter) {
    return counts.get(counter.ordinal());
  }
}
