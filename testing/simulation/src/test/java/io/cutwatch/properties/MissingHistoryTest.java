package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.properties.Recording.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How little a history that is cut off may hold up, and what giving it up must release. */
@Tag("slow")
class MissingHistoryTest {
  private static final Set<Fault> LATENESS = Set.of(Fault.CUT_OFF, Fault.HOST_LOST);

  private final AtomicInteger matchesAfterMissingRecords = new AtomicInteger();

  @Test
  void onlyIntervalsThatEndedBeforeTheDanglingStampWait() {
    check(this::findsAllThatCannotBeUndone);
    assertThat(matchesAfterMissingRecords).hasPositiveValue();
  }

  @ParameterizedTest
  @EnumSource
  void aCheckerThatHearsOfALossFirstFindsTheSame(StampKind kind) {
    check(
        (scenario, seed) -> {
          Recording recording = new Recording(scenario, kind, faults(seed));
          List<RunFacts> loss = List.of(Runs.abandoned(recording));
          Set<String> afterReading = new HashSet<>();
          Host veteran = host(seed, recording, found -> afterReading.add(instanceOf(found)));
          veteran.play(Judge.watches(scenario), List.of());
          loss.forEach(veteran::tell);
          veteran.settle();

          Set<String> beforeReading = new HashSet<>();
          Host novice = host(seed, recording, found -> beforeReading.add(instanceOf(found)));
          loss.forEach(novice::tell);
          novice.buildUpBacklog();
          novice.play(Judge.watches(scenario), List.of());
          assertThat(beforeReading).isEqualTo(afterReading);
        });
  }

  @Test
  void aLossSkipsNothingWhileTheClusterHasMoreOfThatHistory() {
    check(
        (scenario, seed) -> {
          Recording recording = Recording.of(scenario, StampKind.DIRECT);
          Judge judge = new Judge(scenario);
          Host host = host(seed, recording, found -> judgeAmidLosses(found, judge, recording));
          List<RunFacts.Loss> losses =
              seed % 2 == 0
                  ? List.of(new RunFacts.Loss(null, Gap.WHOLE_RUN, "host abandoned"))
                  : recording.histories().stream()
                      .map(history -> new RunFacts.Loss(history.id(), history.name(), "rebooted"))
                      .toList();
          boolean finished = seed % 4 < 3;
          host.tell(
              new RunFacts(1, Runs.roster(recording), finished, List.of(), List.of(), losses));
          host.tellStoredLengths();
          host.play(Judge.watches(scenario), List.of());
          for (WatchSpec watch : Judge.watches(scenario)) {
            Answer answer = judge.answer(watch.name());
            assertThat(judge.missed(watch.name()))
                .as("missed by %s", watch)
                .allMatch(
                    match ->
                        Runs.needsMoreOfALife(scenario, answer, match)
                            || (!finished && UnheardLives.mayChange(match)));
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void unreadableBytesAreALossAndNeverAFalseAlarm(StampKind kind) {
    check(
        (scenario, seed) -> {
          Recording recording = new Recording(scenario, kind, new Garbled(faults(seed)));
          Judge judge = new Judge(scenario);
          Host host = host(seed, recording, found -> requireTrue(found, judge, recording));
          host.play(Judge.watches(scenario), Runs.facts(recording));
          List<String> garbled =
              recording.histories().stream()
                  .filter(history -> history.cutOff() && history.bytes().length > 0)
                  .map(History::name)
                  .toList();
          scenario
              .watches()
              .forEach(
                  watch ->
                      assertThat(host.conclusion(watch.name()).gaps())
                          .filteredOn(gap -> gap.lost() && gap.reason().contains("unreadable"))
                          .map(Gap::process)
                          .containsExactlyInAnyOrderElementsOf(garbled));
        });
  }

  private record Garbled(Faults faults) implements Faults {
    @Override
    public Set<Fault> before(Step step) {
      return faults.before(step);
    }

    @Override
    public byte[] afterCutOff() {
      byte[] endlessNumber = new byte[12];
      Arrays.fill(endlessNumber, (byte) 0xff);
      return endlessNumber;
    }
  }

  private static void requireTrue(Detection detection, Judge judge, Recording recording) {
    Answer answer = judge.answer(detection.watch());
    Match earliest = answer.matchOf(detection.bindings());
    List<Interval> match = Timed.trueMatch(detection, answer, earliest, recording).orElseThrow();
    if (!earliest.cut().values().containsAll(match)) {
      assertThat(detection.afterGaps()).as("gaps of %s", detection).isNotEmpty();
    }
  }

  private void findsAllThatCannotBeUndone(Scenario scenario, long seed) {
    Recording recording = new Recording(scenario, StampKind.DIRECT, faults(seed));
    Judge judge = new Judge(scenario);
    Host host = host(seed, recording, judge::detected);
    host.play(Judge.watches(scenario), Runs.facts(recording).subList(0, 1));
    // Long enough for the checker to stop expecting the missing records.
    host.settle();
    host.settle();

    Visible visible = new Visible(scenario, recording);
    Oracle.answers(new Scenario(visible.steps, scenario.watches()))
        .forEach(
            (watch, answer) -> {
              Set<Object> missed = new HashSet<>();
              judge.missed(watch).forEach(match -> missed.add(match.instance()));
              for (Match match : answer.matches()) {
                Collection<Interval> cut = match.cut().values();
                long dangling = visible.latestDanglingStamp(cut);
                if (cut.stream().allMatch(interval -> visible.lastsUntil(interval, dangling))
                    && !Runs.needsASighting(recording, answer.watch(), match)
                    && !Runs.needsMoreOfALife(scenario, answer, match)
                    && !UnheardLives.mayChange(match)) {
                  assertThat(missed).as("missed by %s", watch).doesNotContain(match.instance());
                  matchesAfterMissingRecords.addAndGet(dangling > 0 ? 1 : 0);
                }
              }
            });
  }

  /** The execution as the stored records show it, with the true Lamport time of each step. */
  private static final class Visible {
    final List<Step> steps = new ArrayList<>();
    private final List<Long> times = new ArrayList<>();
    private final List<Long> dangling = new ArrayList<>();
    private final Map<String, Long> lastTimes = new HashMap<>();
    private final Map<String, History> stored = new HashMap<>();

    Visible(Scenario scenario, Recording recording) {
      Recording whole = Recording.of(scenario, StampKind.DIRECT);
      recording.histories().forEach(history -> stored.put(history.process(), history));
      Map<String, Long> byProcess = new HashMap<>();
      Map<String, Long> byMessage = new HashMap<>();
      for (Step step : scenario.steps()) {
        History history = stored.get(step.process());
        long time = timeOf(whole.history(history.id()).bytes(), whole.lengthAfter(steps.size()));
        boolean missing = time > timeOf(history.bytes(), history.bytes().length);
        long latest = missing ? time : byProcess.getOrDefault(step.process(), 0L);
        Step.Op op = step.op();
        if (op instanceof Step.Send send) {
          byMessage.put(send.message(), latest);
        } else if (op instanceof Step.Receive receive) {
          latest = Math.max(latest, byMessage.get(receive.message()));
          op = missing ? new Step.Send("unheard " + steps.size()) : op;
        }
        byProcess.put(step.process(), latest);
        lastTimes.put(step.process(), time);
        steps.add(new Step(step.process(), op, step.wallMicros()));
        times.add(time);
        dangling.add(latest);
      }
    }

    /** The latest stamp behind the starts that refers to a missing record, or 0. */
    long latestDanglingStamp(Collection<Interval> cut) {
      return cut.stream()
          .mapToLong(interval -> interval.startStep() < 0 ? 0 : dangling.get(interval.startStep()))
          .max()
          .orElseThrow();
    }

    boolean lastsUntil(Interval interval, long time) {
      long end =
          interval.isOpen() ? lastTimes.get(interval.process()) + 1 : times.get(interval.endStep());
      return !stored.get(interval.process()).cutOff() && end >= time;
    }

    private static long timeOf(byte[] history, long length) {
      HistoryDecoder decoder = new HistoryDecoder();
      decoder.feed(history, 0, (int) length);
      long time = 0;
      while (decoder.next() != HistoryDecoder.INCOMPLETE) {
        time = decoder.time();
      }
      return time;
    }
  }

  private static String instanceOf(Detection detection) {
    return detection.watch() + " " + detection.instance();
  }

  private static Faults faults(long seed) {
    return new RandomFaults(seed, LATENESS, seed % 2 == 0 ? 20 : 80);
  }

  private static Host host(long seed, Recording recording, Consumer<Detection> detections) {
    return new Host(Seeds.random(seed), recording, new Host.Share(0, 1), detections);
  }

  private static void check(Seeds.Property property) {
    Seeds.check(100, seed -> Timed.generate(seed, Shape.TINY), property);
    Seeds.check(200, seed -> Timed.generate(seed, Shape.SMALL), property);
  }

  /**
   * No checker can know that a lost history had no more than was stored. So a comparison of two
   * processes names exactly those whose stored records end by its last start. Nothing else is a
   * gap.
   */
  private static void judgeAmidLosses(Detection found, Judge judge, Recording recording) {
    if (!judge.answer(found.watch()).watch().comparesProcesses()) {
      judge.detected(found);
      return;
    }
    List<Tuple> tails = new ArrayList<>();
    for (CutEntry entry : found.cut()) {
      long end = Runs.lastWallOf(recording.history(HistoryIds.parse(entry.history())));
      if (found.cut().stream().map(CutEntry::startMicros).anyMatch(at -> at != null && end <= at)) {
        tails.add(tuple(entry.history(), end, null));
      }
    }
    assertThat(found.afterGaps())
        .as("gaps of %s", found)
        .extracting(Gap::history, Gap::fromMicros, Gap::toMicros)
        .containsExactlyInAnyOrderElementsOf(tails);
    judge.detected(
        new Detection(
            found.watch(),
            found.instance(),
            found.bindings(),
            found.cut(),
            found.join(),
            found.overlappedOnWallClock(),
            found.allAlive(),
            found.exitsCounted(),
            List.of()));
  }
}
