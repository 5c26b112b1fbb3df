package io.cutwatch.checker.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Scripted processes, and a checker that can make a base of them for a watch named "w". */
abstract class ScriptedBases implements Findings {
  private final List<ScriptedProbe> probes = new ArrayList<>();
  private final Map<Long, byte[]> histories = new HashMap<>();
  private final Map<Long, Long> lengths = new HashMap<>();
  private final List<String> names = new ArrayList<>();
  private boolean finished;
  final List<Detection> detections = new ArrayList<>();
  final List<Conclusion> conclusions = new ArrayList<>();
  Checker checker = checkerAt(Base.START);
  long nowNanos;
  private final Map<String, Arming> armings = new HashMap<>();
  private MemoryBase stored = MemoryBase.START;
  long lastArming;

  static void blink(ScriptedProbe process, String flag, int times) {
    for (int change = 0; change < 2 * times; change++) {
      process.probe().flag(flag).set(change % 2 == 0);
    }
  }

  Checker checkerAt(Base base) {
    return Checker.at(
        base, new Checker.Resources(this::read, new MemoryPageFile(), 32 << 20), this);
  }

  ScriptedProbe open(String process) {
    names.add(process);
    probes.add(ScriptedProbe.open("run", process, probes.size() + 1, StampKind.DIRECT, 0));
    return probes.get(probes.size() - 1);
  }

  ScriptedProbe openLive(String process) {
    return openLive(process, 0);
  }

  ScriptedProbe openLive(String process, long wallMicros) {
    names.add(process);
    long id = probes.size() + 1;
    probes.add(ScriptedProbe.openLive("run", process, "host", id, StampKind.DIRECT, wallMicros));
    return probes.get(probes.size() - 1);
  }

  ScriptedProbe fork(String process, ScriptedProbe parent) {
    names.add(process);
    byte[] stamp = parent.probe().stamp();
    probes.add(
        ScriptedProbe.openForked("run", process, probes.size() + 1, StampKind.DIRECT, stamp));
    return probes.get(probes.size() - 1);
  }

  Base makeBase() {
    return makeBase(Long.MAX_VALUE);
  }

  Base makeBase(long goneAfterMicros) {
    return MemoryBase.START.next(makerFrom(Base.START, goneAfterMicros), Map.of("w", 0L)).base();
  }

  /** As a new arming, which each {@link #trim} carries on. */
  void add(WatchSpec watch) {
    var arming = new Arming(++lastArming, watch, null);
    armings.put(arming.key(), arming);
    checker.addWatch(new Assignment(arming, 0, 1));
  }

  /** Makes the next base, and starts a checker there. */
  Base trim() {
    Map<String, Long> ids = new HashMap<>();
    armings.forEach((key, arming) -> ids.put(key, arming.id()));
    startAt(stored.next(makerFrom(stored.base(), Long.MAX_VALUE), ids));
    return stored.base();
  }

  void startAt(MemoryBase base) {
    stored = base;
    checker = checkerAt(base.base());
    armings.values().forEach(arming -> checker.addWatch(new Assignment(arming, 0, 1)));
  }

  BaseMaker makerFrom(Base parent, long goneAfterMicros) {
    catchUp();
    NeedsSurvey survey = checker.survey(goneAfterMicros);
    Needs needs = survey.step();
    while (needs == null) {
      needs = survey.step();
    }
    return makerFrom(parent, needs);
  }

  BaseMaker makerFrom(Base parent, Needs needs) {
    return new BaseMaker(parent, this::read, lengths, RunFacts.NONE, List.of(needs));
  }

  /** Ends the processes and the run, and checks the rest. */
  void finish() {
    List<RunFacts.Listed> listed = new ArrayList<>();
    for (ScriptedProbe probe : probes) {
      probe.probe().close();
      listed.add(new RunFacts.Listed(probe.id(), names.get(listed.size()), probe.length(), 0));
    }
    finished = true;
    checker.factsChanged(new RunFacts(1, names, true, List.of(), listed, List.of()));
    catchUp();
  }

  void catchUp() {
    for (ScriptedProbe probe : probes) {
      histories.put(probe.id(), historyOf(probe));
      lengths.put(probe.id(), probe.length());
      checker.historyGrew(probe.id(), probe.length(), 0);
    }
    for (int quiet = 0; quiet < 10; ) {
      nowNanos += 100_000_000;
      quiet = checker.step(nowNanos) ? 0 : quiet + 1;
    }
  }

  byte[] historyOf(ScriptedProbe probe) {
    return redeclared(probe.bytes());
  }

  /** A scripted restart keeps its flags' numbers. A real one declares the same name again. */
  private static byte[] redeclared(byte[] history) {
    return new String(history, ISO_8859_1).replaceAll("again\\d", "again0").getBytes(ISO_8859_1);
  }

  private void read(long history, long offset, byte[] into, int length) {
    System.arraycopy(histories.get(history), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    detections.add(detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    assertThat(finished).as("the run is finished").isTrue();
    conclusions.add(conclusion);
  }
}
