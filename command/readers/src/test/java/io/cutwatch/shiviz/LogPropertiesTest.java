package io.cutwatch.shiviz;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LogPropertiesTest {
  private static final int SEEDS = Integer.getInteger("shiviz.seeds", 400);

  @ParameterizedTest
  @EnumSource(StampKind.class)
  void theEarliestMatchIsThatOfTheLogsOwnClocks(StampKind kind) {
    int detected = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      RandomLog log = new RandomLog(random);
      Checked checked = check(log, log.events, random, kind);
      Map<String, Long> earliest = new HashMap<>();
      log.matches()
          .forEach(match -> match.forEach((host, n) -> earliest.merge(host, n, Math::min)));
      Map<String, Long> found = new HashMap<>();
      for (Detection detection : checked.detections) {
        detection.cut().forEach(entry -> found.put(entry.process(), entry.interval()));
        detected++;
      }
      assertThat(found).as("seed %d", seed).isEqualTo(earliest);
      assertThat(checked.gaps).as("seed %d", seed).isEmpty();
    }
    assertThat(detected).isBetween(SEEDS / 10, SEEDS * 9 / 10);
  }

  @ParameterizedTest
  @EnumSource(StampKind.class)
  void missingEventsGiveNoFalseAlarmAndNoFalseNeverHeld(StampKind kind) {
    int detectedAfterAGap = 0;
    for (int seed = 0; seed < 2 * SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      RandomLog log = new RandomLog(random);
      List<RandomLog.State> kept = new ArrayList<>(log.events);
      for (int drops = 1 + random.nextInt(3); drops > 0; drops--) {
        // A host's last event stays, since no clock need name it.
        RandomLog.State event = kept.get(random.nextInt(kept.size()));
        if (event.number() < log.states.get(event.host()).size() - 1) {
          kept.remove(event);
        }
      }
      Checked checked = check(log, kept, random, kind);
      assertThat(checked.gaps.isEmpty()).as("seed %d", seed).isEqualTo(kept.equals(log.events));
      for (Detection detection : checked.detections) {
        assertThat(log.matches()).as("seed %d", seed).anyMatch(m -> agrees(log, detection, m));
        detectedAfterAGap += detection.afterGaps().isEmpty() ? 0 : 1;
      }
    }
    assertThat(detectedAfterAGap).isGreaterThan(SEEDS / 40);
  }

  @ParameterizedTest
  @EnumSource(StampKind.class)
  void textThatIsPartedFromItsEventGivesNoFalseAlarmAndNoFalseNeverHeld(StampKind kind) {
    int detectedAfterAGap = 0;
    int neverHeld = 0;
    for (int seed = 0; seed < 2 * SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      RandomLog log = new RandomLog(random);
      List<String> entries = new ArrayList<>(log.events.stream().map(e -> e.logged(1)).toList());
      for (int breaks = 1 + random.nextInt(3); breaks > 0; breaks--) {
        int index = random.nextInt(entries.size());
        entries.set(index, entries.get(index).replaceFirst(" (?=[-+])", "\n"));
      }
      Checked checked = checkDealt(log, entries, random, kind);
      List<Map<String, Long>> matches = log.matches();
      if (checked.verdict().equals("never-held")) {
        assertThat(matches).as("seed %d", seed).isEmpty();
        neverHeld++;
      }
      for (Detection detection : checked.detections) {
        assertThat(matches).as("seed %d", seed).anyMatch(m -> agrees(log, detection, m));
        detectedAfterAGap += detection.afterGaps().isEmpty() ? 0 : 1;
      }
    }
    assertThat(List.of(detectedAfterAGap, neverHeld)).allMatch(count -> count > SEEDS / 40);
  }

  @ParameterizedTest
  @CsvSource({
    "'lower: -a|$.', 'lower: wrong'",
    "'\\+a|$.', wrong",
    "'\\+b|$.', wrong",
    "'-k\\[(?<key>\\d)|$.', 'wrong(?<key>\\d)'",
    "'\\+k\\[(?<key>\\d)|$.', 'wrong(?<key>\\d)'"
  })
  void aPatternWithTheWrongWordGivesNoFalseAlarmAndNoFalseNeverHeld(String right, String wrong) {
    String flags = RandomLog.FLAGS.replace(right, wrong);
    assertThat(flags).isNotEqualTo(RandomLog.FLAGS);
    Set<String> verdicts = new HashSet<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLog log = new RandomLog(new Random(seed * 7919L));
      String text = log.events.stream().map(event -> event.logged(1)).collect(joining());
      String verdict = Checked.of(text, LogFormat.DEFAULT, flags, log.condition()).verdict();
      assertThat(verdict)
          .as("seed %d", seed)
          .isNotEqualTo(log.matches().isEmpty() ? "detected" : "never-held");
      verdicts.add(verdict);
    }
    assertThat(verdicts).hasSize(3);
  }

  @Test
  void clocksThatCountFromZeroGiveTheSameDetections() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      RandomLog log = new RandomLog(random);
      List<List<Detection>> found = new ArrayList<>();
      for (int first : List.of(0, 1)) {
        List<String> entries = log.events.stream().map(event -> event.logged(first)).toList();
        Checked checked = checkDealt(log, entries, new Random(seed), StampKind.DIRECT);
        assertThat(checked.gaps).as("seed %d", seed).isEmpty();
        found.add(checked.detections);
      }
      assertThat(found.get(0).stream().map(LogPropertiesTest::intervals))
          .as("seed %d", seed)
          .containsExactlyElementsOf(
              found.get(1).stream().map(LogPropertiesTest::intervals).toList());
    }
  }

  private static Map<String, Long> intervals(Detection detection) {
    return detection.cut().stream().collect(toMap(CutEntry::process, CutEntry::interval));
  }

  /** Whether a true match has the events at which the detection's notes say its intervals start. */
  private static boolean agrees(RandomLog log, Detection detection, Map<String, Long> match) {
    for (CutEntry entry : detection.cut()) {
      if (entry.note() != null) {
        int number = Integer.parseInt(entry.note().replaceAll(".*#(\\d+).*", "$1"));
        RandomLog.State start = log.states.get(entry.process().charAt(1) - '0').get(number);
        if (!log.holds(start)
            || !Objects.equals(match.get(entry.process()), log.intervalsThrough(start))) {
          return false;
        }
      }
    }
    return true;
  }

  private static Checked check(
      RandomLog log, List<RandomLog.State> events, Random random, StampKind kind) {
    return checkDealt(log, events.stream().map(event -> event.logged(1)).toList(), random, kind);
  }

  /** Deals the entries in any order into up to three files. */
  private static Checked checkDealt(
      RandomLog log, List<String> entries, Random random, StampKind kind) {
    List<String> shuffled = new ArrayList<>(entries);
    Collections.shuffle(shuffled, random);
    Map<Integer, String> texts = new HashMap<>();
    int files = 1 + random.nextInt(3);
    shuffled.forEach(entry -> texts.merge(random.nextInt(files), entry, String::concat));
    List<LogText> parts = texts.values().stream().map(text -> LogText.of("log", text)).toList();
    return new Checked(parts, LogFormat.DEFAULT, RandomLog.FLAGS, log.condition(), kind);
  }
}
