package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Two processes under a watch for two holders of a lock. Nothing before the base can be read. */
final class TrimmedRun implements Findings {
  /** By key, the numbers of the intervals that clashed. */
  final Map<String, List<Long>> clashes = new HashMap<>();

  /** The keys of those whose numbers are marked as bounds. */
  final Set<String> bounds = new HashSet<>();

  MemoryBase stored;
  Forgetting forgetting = Forgetting.NEVER;
  private List<byte[]> histories = List.of();
  private final String condition;
  private long nowNanos;

  TrimmedRun(MemoryBase stored) {
    this(stored, "lock[$k]@$x AND lock[$k]@$y");
  }

  TrimmedRun(MemoryBase stored, String condition) {
    this.stored = stored;
    this.condition = condition;
  }

  /** Checks these histories from the base, and returns the checker. */
  Checker check(byte[] a, byte[] b) {
    histories = List.of(a, b);
    var resources = new Checker.Resources(this::read, new MemoryPageFile(), 32 << 20);
    Checker checker = Checker.at(stored.base(), resources, this);
    checker.addWatch(new WatchSpec("clash", condition, null));
    lengths().forEach((history, length) -> checker.historyGrew(history, length, 0));
    for (int idle = 0; idle < 10; ) {
      nowNanos += 100_000_000;
      idle = checker.step(nowNanos) ? 0 : idle + 1;
    }
    return checker;
  }

  void checkAndTrim(byte[] a, byte[] b) {
    NeedsSurvey survey = check(a, b).survey(Long.MAX_VALUE);
    Needs needs = survey.step();
    while (needs == null) {
      needs = survey.step();
    }
    var maker = new BaseMaker(stored.base(), this::read, lengths(), RunFacts.NONE, List.of(needs));
    stored = stored.next(maker, Map.of("clash", 0L), forgetting);
    lengths()
        .forEach(
            (id, length) -> assertThat(length - stored.base().cutoff(id).offset()).isLessThan(500));
  }

  private Map<Long, Long> lengths() {
    return Map.of(1L, (long) histories.get(0).length, 2L, (long) histories.get(1).length);
  }

  private void read(long history, long offset, byte[] into, int length) {
    assertThat(offset).isGreaterThanOrEqualTo(stored.base().cutoff(history).offset());
    System.arraycopy(histories.get((int) history - 1), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    if (detection.cut().stream().anyMatch(CutEntry::intervalIsBound)) {
      bounds.add(detection.bindings().get("k"));
    }
    clashes.put(
        detection.bindings().get("k"), detection.cut().stream().map(CutEntry::interval).toList());
  }

  @Override
  public void concluded(Conclusion conclusion) {
    throw new AssertionError("the run is not finished");
  }
}
