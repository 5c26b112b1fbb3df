package io.cutwatch.checker.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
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
  final List<Detection> detections = new ArrayList<>();
  Checker checker = checkerAt(Base.START);
  long nowNanos;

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
    probes.add(ScriptedProbe.open("run", process, probes.size() + 1, StampKind.DIRECT, 0));
    return probes.get(probes.size() - 1);
  }

  ScriptedProbe openLive(String process) {
    long id = probes.size() + 1;
    probes.add(ScriptedProbe.openLive("run", process, "host", id, StampKind.DIRECT, 0));
    return probes.get(probes.size() - 1);
  }

  ScriptedProbe fork(String process, ScriptedProbe parent) {
    byte[] stamp = parent.probe().stamp();
    probes.add(
        ScriptedProbe.openForked("run", process, probes.size() + 1, StampKind.DIRECT, stamp));
    return probes.get(probes.size() - 1);
  }

  Base makeBase() {
    return makeBase(Long.MAX_VALUE);
  }

  Base makeBase(long goneAfterMicros) {
    catchUp();
    NeedsSurvey survey = checker.survey(goneAfterMicros);
    Needs needs = survey.step();
    while (needs == null) {
      needs = survey.step();
    }
    var maker = new BaseMaker(Base.START, this::read, lengths, RunFacts.NONE, List.of(needs));
    return MemoryBase.START.next(maker, Map.of("w", 0L)).base();
  }

  void catchUp() {
    for (ScriptedProbe probe : probes) {
      histories.put(probe.id(), redeclared(probe.bytes()));
      lengths.put(probe.id(), probe.length());
      checker.historyGrew(probe.id(), probe.length(), 0);
    }
    for (int quiet = 0; quiet < 10; ) {
      nowNanos += 100_000_000;
      quiet = checker.step(nowNanos) ? 0 : quiet + 1;
    }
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
    throw new AssertionError("the run is not finished");
  }
}
