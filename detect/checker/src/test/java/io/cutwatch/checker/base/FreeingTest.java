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
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One checker runs through many bases, while two processes lock keys that never come again. */
@Tag("slow")
class FreeingTest implements Findings {
  private static final int KEYS_PER_BASE = 1_000;

  private final ScriptedProbe a = ScriptedProbe.open("run", "a", 1, StampKind.DIRECT, 0);
  private final ScriptedProbe b = ScriptedProbe.open("run", "b", 2, StampKind.DIRECT, 0);
  private final Map<String, ScriptedProbe> processes = new TreeMap<>(Map.of("a", a, "b", b));
  private final Map<Long, byte[]> histories = new HashMap<>();
  private final MemoryPageFile file = new MemoryPageFile();
  private final Checker checker =
      Checker.at(Base.START, new Checker.Resources(this::read, file, 1 << 20), this);
  private final List<Detection> found = new ArrayList<>();
  private MemoryBase oldest = MemoryBase.START;
  private MemoryBase newest = MemoryBase.START;
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lock[$k]@$x AND lock[$k]@$y",
        "lock[$k]@$x AND lock[$k]@$y WITHIN 1s",
        "lock[$k]@a AND lock[$j]@b",
        "AT LEAST 2 lock[$k]@*",
        "AT LEAST 2 HOLDS lock[$k]@*",
        "lock[$k]@$x AND idle[$k]@$y AND $x IN a AND open@b"
      })
  void itsScratchStaysLevelAndItsNumbersGoOn(String condition) {
    play(condition, "order-", "again");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lock[$k]@$x AND lock[$k]@$y",
        "AT LEAST 2 lock[$k]@*",
        "AT LEAST 2 HOLDS lock[$k]@*",
        "n[$k]@$x = n[$k]@$y"
      })
  void soTheyDoAfterAnEndThatNobodyHearsOf(String condition) {
    exitAfterHolding("setup");
    play(condition, "order-", "again");
  }

  @Test
  void suchAHoldStillMatchesOnceLaterOnesOfItsKeyWereFreed() {
    exitAfterHolding("again");
    play("AT LEAST 3 HOLDS lock[$k]@*", "order-", "again");
  }

  @Test
  void suchAHoldKeepsItsKeyCrowded() {
    exitAfterHolding("again");
    checker.addWatch(new WatchSpec("w", "AT LEAST 1 HOLDS lock[$k]@* AND open@b", null));
    b.probe().flag("open");
    takeTurns("again");
    for (int round = 0; round < 4; round++) {
      takeTurns("other");
      check();
      makeBase();
    }
    check();
    b.probe().flag("open").set(true);
    finish();
    assertThat(found).flatMap(Detection::cut).map(CutEntry::process).containsExactly("b", "job");
  }

  private void exitAfterHolding(String key) {
    var job = ScriptedProbe.open("run", "job", 3, StampKind.DIRECT, 0);
    processes.put("job", job);
    lock(job, key, true);
    lock(job, key, false);
    job.probe().close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lock[$k,$i]@a AND lock[$k,$j]@b AND $i <= $j",
        "lock[$k,$i]@a AND lock[$j,$i]@b",
        "lock[$k,$i]@a AND AT LEAST 1 lock[$k,$j]@b* AND $i <= $j"
      })
  void soTheyDoIfKeysHaveParts(String condition) {
    play(condition, "order,", "again,0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n[$k]@a = n[$k]@b",
        "n[$k]@a >= n[$j]@b AND $k IN again",
        "n[$k]@a > limit@a AND n[$k]@b > 0"
      })
  void soTheyDoWithGauges(String condition) {
    a.probe().gauge("limit").set(0);
    play(condition, "order-", "again");
  }

  private void play(String condition, String prefix, String again) {
    checker.factsChanged(
        new RunFacts(1, List.copyOf(processes.keySet()), false, List.of(), List.of(), List.of()));
    checker.addWatch(new WatchSpec("w", condition, null));
    b.probe().flag("open");
    long early = 0;
    for (int round = 0; round < 40; round++) {
      for (int key = 0; key < KEYS_PER_BASE; key++) {
        takeTurns(prefix + (round * KEYS_PER_BASE + key));
      }
      takeTurns(again);
      check();
      makeBase();
      early = round < 20 ? file.bytes() : early;
    }
    assertThat(file.bytes()).isLessThan(early + early / 10);
    assertThat(found).isEmpty();

    b.probe().flag("open").set(true);
    lock(a, again, true);
    lock(b, again, true);
    b.probe().keyedFlag("idle").set(again, true);
    finish();
    assertThat(found).hasSize(1);
    assertThat(found.get(0).cut().get(0).interval()).isEqualTo(41);
  }

  /** While a holds the lock, b is idle on the same key. */
  private void takeTurns(String key) {
    b.probe().keyedFlag("idle").set(key, true);
    a.probe().accept(b.probe().stamp());
    lock(a, key, true);
    lock(a, key, false);
    b.probe().accept(a.probe().stamp());
    b.probe().keyedFlag("idle").set(key, false);
    lock(b, key, true);
    lock(b, key, false);
    a.probe().accept(b.probe().stamp());
    b.probe().accept(a.probe().stamp());
  }

  /** A gauge has a value for as long. */
  private static void lock(ScriptedProbe process, String key, boolean held) {
    process.probe().keyedFlag("lock").set(key, held);
    if (held) {
      process.probe().keyedGauge("n").set(key, 1);
    } else {
      process.probe().keyedGauge("n").clear(key);
    }
  }

  private void check() {
    processes.values().forEach(process -> histories.put(process.id(), process.bytes()));
    histories.forEach((id, bytes) -> checker.historyGrew(id, bytes.length, 0));
    for (int idle = 0; idle < 100; ) {
      nowNanos += 10_000_000;
      idle = checker.step(nowNanos) ? 0 : idle + 1;
    }
  }

  private void finish() {
    List<RunFacts.Listed> listed = new ArrayList<>();
    processes.forEach(
        (name, process) ->
            listed.add(new RunFacts.Listed(process.id(), name, process.length(), 0)));
    checker.factsChanged(
        new RunFacts(2, List.copyOf(processes.keySet()), true, List.of(), listed, List.of()));
    check();
  }

  private void makeBase() {
    NeedsSurvey survey = checker.survey(processes.containsKey("job") ? 0 : Long.MAX_VALUE);
    Needs needs = survey.step();
    while (needs == null) {
      needs = survey.step();
    }
    Map<Long, Long> lengths = new HashMap<>();
    processes.values().forEach(process -> lengths.put(process.id(), process.length()));
    var maker = new BaseMaker(newest.base(), this::read, lengths, RunFacts.NONE, List.of(needs));
    oldest = newest;
    newest = newest.next(maker, Map.of("w", 0L));
    checker.rebase(new KeptBases(oldest.base(), newest.base()));
    checker.snapshot().finish();
    checker.releaseOlderSnapshots();
  }

  private void read(long history, long offset, byte[] into, int length) {
    assertThat(offset).isGreaterThanOrEqualTo(oldest.base().cutoff(history).offset());
    System.arraycopy(histories.get(history), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    found.add(detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    assertThat(conclusion.gaps()).noneMatch(gap -> gap.reason().contains("trimmed"));
  }
}
