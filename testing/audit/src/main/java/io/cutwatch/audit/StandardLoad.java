package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.BOUNDED_MEMORY;
import static io.cutwatch.audit.Findings.Promise.FULL_RATE_HELD;
import static io.cutwatch.audit.Findings.Promise.NEVER_CHANGED_OR_RETRACTED;
import static io.cutwatch.audit.Findings.Promise.NEVER_DROPPED;
import static io.cutwatch.audit.Findings.Promise.NO_FALSE_ALARM;
import static io.cutwatch.audit.Findings.Promise.NO_STALL;
import static io.cutwatch.audit.Findings.Promise.PROMPT;
import static io.cutwatch.audit.Findings.Promise.RIGHT_VERDICT;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.audit.Expectations.Stretch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * {@code cutwatch soak}, as a second run on the scenario's nodes: 600 processes and 1.5M messages a
 * second. It checks its own answers against its plants, and this holds its figures to the limits.
 */
final class StandardLoad {
  private static final long LEAST_RATE = 1_485_000;
  private static final int WARM_UP_SECONDS = 10;
  private static final double VERDICTS_SECONDS = 10;

  /** It waits so long for its last plants and its verdicts, and then says what it lacks. */
  private static final int OWN_PATIENCE_SECONDS = 360;

  private final Stage stage;
  private final Server command;
  private final Path series;
  private final List<Stretch> excused = new ArrayList<>();

  /** Starts it. */
  StandardLoad(Stage stage) throws IOException {
    this.stage = stage;
    Path directory = Files.createDirectory(stage.directory.resolve("load"));
    series = directory.resolve("series.csv");
    Shape shape = stage.shape;
    List<String> words = new ArrayList<>(List.of("soak", "--json", "--transport=memory"));
    words.addAll(List.of("--pairs=0", "--dir=" + directory, "--series=" + series));
    words.addAll(List.of("--warm-up=" + WARM_UP_SECONDS, "--seconds=" + shape.fullRateSeconds()));
    words.add("--seed=" + stage.random.nextInt(Integer.MAX_VALUE));
    words.add("--retain=" + shape.retainMillis() / 1000);
    words.add("--spread=" + (shape.spread() > 1 ? shape.spread() : 0));
    words.addAll(stage.loadOptions);
    words.addAll(stage.cluster.options());
    command = new Server("load", directory, words);
    command.start();
    stage.afterwards(
        () -> {
          command.kill();
          return command;
        });
  }

  /** Its shipper and its subscriber have this server's group. */
  Server command() {
    return command;
  }

  ProcessHandle anyShipper() {
    return command.handle().descendants().filter(StandardLoad::isShipper).findFirst().orElseThrow();
  }

  /** The JDK gives no arguments of a command line as long as this. */
  private static boolean isShipper(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).contains("\0ship\0");
    } catch (IOException exited) {
      return false;
    }
  }

  /** Its plants in this stretch may come late, besides those that the scenario excuses. */
  void excuse(Stretch stretch) {
    excused.add(stretch);
  }

  void awaitWindow() throws Exception {
    Time.await("the standard load is warm", () -> command.hasCrashed() || !rows(series).isEmpty());
  }

  /** Call it when the faults are over. Returns the load's figures. */
  String awaitAndJudge() throws Exception {
    long healedMicros = stage.act("await the standard load");
    Time.await(
        "the standard load ends",
        stage.shape.fullRateSeconds() + OWN_PATIENCE_SECONDS,
        () -> !command.isAlive());
    List<String> log = Files.readAllLines(command.log());
    JsonNode figures =
        Http.JSON.readTree(
            log.stream()
                .filter(line -> line.startsWith("{"))
                .findAny()
                .orElseThrow(() -> new AssertionError("soak failed: " + log.get(log.size() - 1))));
    requireRightAnswers(figures);

    String[] row = rows(series).get(0);
    long openedMicros = micros(row[row.length - 1]) - micros(row[0]);
    long spare = stage.shape.fullRateSeconds() + (openedMicros - healedMicros) / 1_000_000;
    long rate = figures.path("messages_per_s").asLong();
    stage.findings.require(spare >= 0, FULL_RATE_HELD, "the faults outlasted the load", spare);
    stage.findings.require(rate >= LEAST_RATE, FULL_RATE_HELD, rate + " messages a second");
    long[] delays = requirePromptPlants(openedMicros);
    return "load %,d messages/s, %d s to spare, %,d plants; delay of %,d p50 %,d p99 %,d max %,d ms"
        .formatted(
            rate,
            spare,
            figures.path("planted").asLong(),
            delays.length,
            Judge.quantile(delays, 0.5) / 1000,
            Judge.quantile(delays, 0.99) / 1000,
            Judge.quantile(delays, 1) / 1000);
  }

  private void requireRightAnswers(JsonNode figures) {
    long late = figures.path("found_late").asLong();
    requireCount(figures, "missed", late, NEVER_DROPPED);
    requireCount(figures, "found_late", 0, PROMPT);
    requireCount(figures, "false_alarms", 0, NO_FALSE_ALARM);
    requireCount(figures, "wrong_verdicts", 0, RIGHT_VERDICT);
    requireCount(figures, "retracted", 0, NEVER_CHANGED_OR_RETRACTED);
    stage.findings.require(figures.path("planted").asLong() > 0, NEVER_DROPPED, "no plants");
    double seconds = figures.path("finish_to_verdicts_s").asDouble(Double.MAX_VALUE);
    stage.findings.require(seconds <= VERDICTS_SECONDS, PROMPT, "the load's verdicts", seconds);
    long kib = figures.path("shipper_peak_resident_bytes").asLong() >> 10;
    stage.findings.require(
        kib <= Stage.SHIPPER_RESIDENT_KIB, BOUNDED_MEMORY, "the load's shipper", kib + " KiB");
  }

  private void requireCount(JsonNode figures, String field, long due, Findings.Promise promise) {
    long count = figures.path(field).asLong(-1);
    stage.findings.require(count == due, promise, "load", field, count, figures.path("notes"));
  }

  /** Returns the delays that no fault excuses, shortest first. */
  private long[] requirePromptPlants(long openedMicros) throws IOException {
    excused.addAll(stage.expected.delayed);
    LongStream.Builder delays = LongStream.builder();
    Map<Instant, Integer> lateSeconds = new TreeMap<>();
    for (String[] plant : rows(Path.of(series + ".plants"))) {
      long set = openedMicros + micros(plant[0]);
      long delay = micros(plant[1]) / 1000;
      if (excused.stream().noneMatch(stretch -> stretch.touches(Set.of(), set, set))) {
        delays.add(delay);
        if (delay > stage.expected.longestDelayMicros) {
          lateSeconds.merge(Instant.ofEpochSecond((set + delay) / 1_000_000), 1, Integer::sum);
        }
      }
    }
    stage.findings.require(lateSeconds.isEmpty(), NO_STALL, "the load's plants", lateSeconds);
    return delays.build().sorted().toArray();
  }

  private static long micros(String seconds) {
    return Math.round(Double.parseDouble(seconds) * 1e6);
  }

  private static List<String[]> rows(Path csv) throws IOException {
    List<String> lines = Files.exists(csv) ? Files.readAllLines(csv) : List.of();
    return lines.stream().skip(1).map(line -> line.split(",", -1)).toList();
  }
}
