package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Insight;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A checker, the probes of its run, and what it has found. */
final class ScriptedRun implements Findings {
  static final long MEMORY_BYTES = 1 << 16;

  final List<Detection> detections = new ArrayList<>();
  final List<Conclusion> conclusions = new ArrayList<>();
  final MemoryPageFile scratch = new MemoryPageFile();
  Checker checker;
  StampKind stamps = StampKind.DIRECT;
  Clocks clocks = Clocks.EXACT;
  Long finishedMicros;
  Predicate<String> hasRoom = watch -> true;
  Predicate<Detection> fits = found -> true;

  private final List<String> names = new ArrayList<>();
  private final Map<Long, byte[]> stored = new HashMap<>();
  private long factsVersion;
  private long nowNanos;

  ScriptedRun(String... conditions) {
    this(MEMORY_BYTES, conditions);
  }

  ScriptedRun(long memoryBytes, String... conditions) {
    this(memoryBytes, TaskRunner.INLINE, conditions);
  }

  ScriptedRun(long memoryBytes, TaskRunner runner, String... conditions) {
    this(memoryBytes, runner, Thresholds.USUAL, conditions);
  }

  ScriptedRun(long memoryBytes, TaskRunner runner, Thresholds thresholds, String... conditions) {
    var resources = new Checker.Resources(this::read, scratch, memoryBytes, runner, thresholds);
    checker = Checker.at(Base.START, resources, this);
    for (String condition : conditions) {
      checker.addWatch(new WatchSpec(condition, condition, null));
    }
  }

  ScriptedProbe open(String process) {
    names.add(process);
    return ScriptedProbe.open("run", process, names.size(), StampKind.DIRECT, 0);
  }

  ScriptedProbe fork(String process, ScriptedProbe parent) {
    names.add(process);
    byte[] stamp = parent.probe().stamp();
    return ScriptedProbe.openForked("run", process, names.size(), StampKind.DIRECT, stamp);
  }

  /** Its wall clock starts at 0, and {@link #sight} says how long it has lived. */
  ScriptedProbe openLive(String process) {
    return openLive(process, "host");
  }

  ScriptedProbe openLive(String process, String host) {
    return openLive(process, host, 0);
  }

  ScriptedProbe openLive(String process, String host, long wallMicros) {
    names.add(process);
    return ScriptedProbe.openLive("run", process, host, names.size(), stamps, wallMicros);
  }

  /** Tells the checker these, and that the processes opened so far are the roster. */
  void goBy(Clocks given) {
    clocks = given;
    List<String> roster = names.stream().distinct().toList();
    checker.factsChanged(
        new RunFacts(++factsVersion, roster, false, List.of(), List.of(), List.of(), clocks));
  }

  /** Tells the checker that all hosts have answered at this time, and named these histories. */
  void answerRoll(long throughMicros, ScriptedProbe... named) {
    Map<Long, Long> lengths = new HashMap<>();
    for (ScriptedProbe probe : named) {
      lengths.put(probe.id(), (long) probe.length());
    }
    checker.rollIsNow(new RollCall(1, List.of(), throughMicros, lengths));
    settle();
  }

  /** Ships the histories, and says that their processes were alive at this time. */
  void sight(long aliveMicros, ScriptedProbe... probes) {
    ship(probes);
    for (ScriptedProbe probe : probes) {
      checker.historyGrew(probe.id(), probe.length(), aliveMicros);
    }
    settle();
  }

  Insight explain(String watch) {
    Inquiry inquiry = checker.explain(watch);
    for (int waits = 0; inquiry.step() || (inquiry.answer() == null && waits++ == 0); ) {
      settle();
    }
    return inquiry.answer();
  }

  static void send(ScriptedProbe from, ScriptedProbe to) {
    to.probe().accept(from.probe().stamp());
  }

  void ship(ScriptedProbe... probes) {
    for (ScriptedProbe probe : probes) {
      ship(probe.id(), probe.bytes());
    }
  }

  void ship(long history, byte[] bytes) {
    stored.put(history, bytes);
    checker.historyGrew(history, bytes.length, 0);
  }

  /** Closes these probes, and finishes the run with them listed. Ships nothing. */
  void finish(List<RunFacts.Loss> losses, ScriptedProbe... probes) {
    List<RunFacts.Listed> listed = new ArrayList<>();
    for (ScriptedProbe probe : probes) {
      probe.probe().close();
      listed.add(
          new RunFacts.Listed(probe.id(), names.get((int) probe.id() - 1), probe.length(), 0));
    }
    finishAsListed(listed, losses);
  }

  void finishAsListed(List<RunFacts.Listed> listed, List<RunFacts.Loss> losses) {
    List<String> roster = names.stream().distinct().toList();
    checker.factsChanged(
        new RunFacts(
            ++factsVersion, roster, true, List.of(), listed, losses, clocks, finishedMicros));
  }

  Conclusion conclude(ScriptedProbe... probes) {
    finish(List.of(), probes);
    ship(probes);
    settle();
    assertThat(conclusions).hasSize(1);
    return conclusions.get(0);
  }

  /** Steps until the checker has been idle for a simulated second. */
  void settle() {
    int idle = 0;
    for (int steps = 0; idle < 10; steps++) {
      assertThat(steps).as("steps without going idle").isLessThan(100_000);
      nowNanos += 100_000_000;
      idle = checker.step(nowNanos) ? 0 : idle + 1;
    }
  }

  void stepWithoutTime() {
    checker.step(nowNanos);
  }

  /** Lets this time go by, and takes one step. */
  void step(long nanos) {
    nowNanos += nanos;
    checker.step(nowNanos);
  }

  /** Lets this time go by, and steps until nothing is left to do at once. */
  void pass(long nanos) {
    nowNanos += nanos;
    for (int steps = 0; checker.step(nowNanos); steps++) {
      assertThat(steps).as("steps without going idle").isLessThan(100_000);
    }
  }

  void restore(byte[] checkpoint, PageFile file) {
    restore(checkpoint, file, MEMORY_BYTES);
  }

  void restore(byte[] checkpoint, PageFile file, long memoryBytes) {
    checker =
        Checker.restore(
            checkpoint, Base.START, new Checker.Resources(this::read, file, memoryBytes), this);
    stored.forEach((history, bytes) -> checker.historyGrew(history, bytes.length, 0));
  }

  private void read(long history, long offset, byte[] into, int length) {
    System.arraycopy(stored.get(history), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public boolean hasRoom(String watch) {
    return hasRoom.test(watch);
  }

  @Override
  public boolean fits(Detection detection) {
    return fits.test(detection);
  }

  @Override
  public void detected(Detection detection) {
    detections.add(detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    conclusions.add(conclusion);
  }
}
