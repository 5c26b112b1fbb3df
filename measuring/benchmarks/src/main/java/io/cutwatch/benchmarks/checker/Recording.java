package io.cutwatch.benchmarks.checker;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Reported;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A run on disk, with one file for each history beside it.
 *
 * @param messages of a live run, only those that left a record
 * @param lengths at each shipment, the length of each history that had appeared by then
 * @param expected the {@link #answer answers} that a replay must give
 * @param simulated its answers come from a simulation, which knows no instance ids
 */
record Recording(
    List<History> histories,
    List<String> roster,
    long shipmentMicros,
    long messages,
    Map<String, String> watches,
    List<int[]> lengths,
    List<String> expected,
    boolean simulated)
    implements Serializable {
  static final long SHIPMENT_MICROS = 10_000;

  /** One history of the run. */
  record History(long id, String process) implements Serializable {}

  /** Of a simulation, in which process {@code i} has history id {@code i + 1}. */
  static Recording simulated(
      int processes,
      long messages,
      Map<String, String> watches,
      List<int[]> lengths,
      List<String> expected) {
    List<History> histories =
        IntStream.range(0, processes).mapToObj(i -> new History(i + 1L, name(i))).toList();
    List<String> roster = histories.stream().map(History::process).toList();
    return new Recording(
        histories, roster, SHIPMENT_MICROS, messages, watches, lengths, expected, true);
  }

  static String name(int process) {
    return "p" + process;
  }

  static Path history(Path directory, int process) {
    return directory.resolve(name(process));
  }

  static String answer(Detection detection, boolean simulated) {
    List<Long> intervals = detection.cut().stream().map(CutEntry::interval).toList();
    String instance = simulated ? detection.bindings().get("k") : detection.instance();
    return detection.watch() + " " + instance + " " + intervals;
  }

  static List<String> answers(Debugger cluster, String run, boolean simulated) {
    List<String> answers = new ArrayList<>();
    for (long after = 0; ; ) {
      List<Reported> page = cluster.detections(run, null, after, Debugger.MAX_PAGE);
      if (page.isEmpty()) {
        return answers;
      }
      page.forEach(reported -> answers.add(answer(reported.detection(), simulated)));
      after = page.get(page.size() - 1).sequence();
    }
  }

  List<WatchSpec> watchesNamed(Pattern names) {
    return watches.entrySet().stream()
        .filter(watch -> names.matcher(watch.getKey()).matches())
        .map(watch -> new WatchSpec(watch.getKey(), watch.getValue(), null))
        .toList();
  }

  /** Throws unless these watches found the expected answers, and all ended with no gap. */
  void check(Pattern names, List<String> found, long endedWhole) {
    List<String> wanted =
        expected.stream()
            .filter(answer -> names.matcher(answer.substring(0, answer.indexOf(' '))).matches())
            .sorted()
            .toList();
    int asked = watchesNamed(names).size();
    if (!found.stream().sorted().toList().equals(wanted) || endedWhole != asked) {
      throw new AssertionError(
          "wrong answers: %d found of %d, and %d watches ended of %d"
              .formatted(found.size(), wanted.size(), endedWhole, asked));
    }
  }

  /** How long a history was so far into the run; after the last shipment, longer than any. */
  long lengthAfter(int place, long micros) {
    if (micros / shipmentMicros >= lengths.size()) {
      return Long.MAX_VALUE;
    }
    int[] shipment = lengths.get((int) (micros / shipmentMicros));
    return place < shipment.length ? shipment[place] : 0;
  }

  int processes() {
    return histories.size();
  }

  void write(Path directory) throws IOException {
    var file = new BufferedOutputStream(Files.newOutputStream(directory.resolve("recording")));
    try (var out = new ObjectOutputStream(file)) {
      out.writeObject(this);
    }
  }

  static Recording read(Path directory) throws IOException, ClassNotFoundException {
    var file = new BufferedInputStream(Files.newInputStream(directory.resolve("recording")));
    try (var in = new ObjectInputStream(file)) {
      return (Recording) in.readObject();
    }
  }
}
