package io.cutwatch.benchmarks.checker;

import static java.util.Objects.requireNonNull;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Managers that live throughout, and jobs that each live for ten seconds. Each second, a job takes
 * a lock from a manager and gives it back. Half of the keys are hot, and the rest never come again.
 */
final class JobFleet {
  private static final int MANAGERS = 60;
  private static final int LIFE_SECONDS = 10;
  private static final int HOT_KEYS = 100;
  private static final int JOBS_PER_PLANT = 1_000;

  /** A message in so many is read only after its job has been forgotten. */
  private static final int JOBS_PER_LATE_MESSAGE = 500;

  private static final int LATE_MESSAGES_QUEUED = 120;
  private static final String PLANT = "plant-";

  private record Member(String name, ScriptedProbe script) {}

  private final int jobsPerSecond;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, Member> members = new HashMap<>();
  private final List<ScriptedProbe> managers = new ArrayList<>();
  private final Deque<ScriptedProbe> jobs = new ArrayDeque<>();
  private final Deque<byte[]> lateMessages = new ArrayDeque<>();
  private long wallMicros = 1_000_000;
  private long started;
  private long holds;
  private int plants;

  JobFleet(int jobsPerSecond) {
    this.jobsPerSecond = jobsPerSecond;
    while (managers.size() < MANAGERS) {
      managers.add(open("manager-" + managers.size()));
    }
  }

  private ScriptedProbe open(String name) {
    // An odd factor gives each number an id of its own.
    long id = (managers.size() + started + 1) * 0x9e37_79b9_7f4bL & HistoryFormat.ID_MASK;
    var script = ScriptedProbe.openLive("churn", name, "host", id, StampKind.DIRECT, wallMicros);
    members.put(id, new Member(name, script));
    return script;
  }

  /** Returns the lengths of the histories that have grown. */
  Map<Long, Long> playASecond() {
    wallMicros += 1_000_000;
    for (int count = 0; count < jobsPerSecond; count++) {
      jobs.add(open("job-" + started));
      started++;
      if (started % JOBS_PER_PLANT == 0 && jobs.size() > 1) {
        plant(jobs.getFirst(), jobs.getLast());
      }
    }
    jobs.forEach(this::takeALock);
    for (ScriptedProbe manager : managers) {
      tell(anyManager(), manager);
      tell(anyManager(), manager);
    }
    List<ScriptedProbe> grown = new ArrayList<>(jobs);
    while (jobs.size() > (LIFE_SECONDS - 1) * jobsPerSecond) {
      end(jobs.remove());
    }
    grown.addAll(managers);
    return grown.stream().collect(Collectors.toMap(ScriptedProbe::id, ScriptedProbe::length));
  }

  private void end(ScriptedProbe job) {
    if (random.nextInt(JOBS_PER_LATE_MESSAGE) == 0) {
      lateMessages.add(job.probe().stamp());
    }
    if (lateMessages.size() > LATE_MESSAGES_QUEUED) {
      anyManager().probe().accept(lateMessages.remove());
    }
    job.probe().close();
  }

  private ScriptedProbe anyManager() {
    return managers.get(random.nextInt(MANAGERS));
  }

  private void takeALock(ScriptedProbe job) {
    int manager = random.nextInt(MANAGERS);
    long rank = random.nextBoolean() ? random.nextInt(HOT_KEYS) : HOT_KEYS + holds;
    tell(managers.get(manager), job);
    hold(job, Long.toString(rank * MANAGERS + manager));
    tell(job, managers.get(manager));
  }

  private void plant(ScriptedProbe one, ScriptedProbe other) {
    tell(anyManager(), other);
    hold(one, PLANT + plants);
    hold(other, PLANT + plants++);
  }

  private void hold(ScriptedProbe job, String key) {
    job.setWall(wallMicros);
    job.probe().keyedFlag("lock").set(key, true);
    job.probe().keyedFlag("lock").set(key, false);
    holds++;
  }

  private static void tell(ScriptedProbe from, ScriptedProbe to) {
    to.probe().accept(from.probe().stamp());
  }

  /** Negative if the key is no plant's. */
  static int plantOf(String key) {
    return key.startsWith(PLANT) ? Integer.parseInt(key.substring(PLANT.length())) : -1;
  }

  void read(long history, long offset, byte[] into, int length) {
    requireNonNull(members.get(history)).script.read(Math.toIntExact(offset), into, 0, length);
  }

  Map<Long, Long> lengths() {
    Map<Long, Long> lengths = new HashMap<>();
    members.forEach((id, member) -> lengths.put(id, member.script.length()));
    return lengths;
  }

  void forget(LongPredicate histories) {
    members.keySet().removeIf(histories::test);
  }

  /** Ends every process. */
  RunFacts finish() {
    List<RunFacts.Listed> listed = new ArrayList<>();
    members.forEach(
        (id, member) -> {
          member.script.probe().close();
          listed.add(new RunFacts.Listed(id, member.name, member.script.length(), 0));
        });
    return new RunFacts(1, List.of("manager-0"), true, List.of(), listed, List.of());
  }

  long jobsStarted() {
    return started;
  }

  long holds() {
    return holds;
  }

  int plants() {
    return plants;
  }
}
