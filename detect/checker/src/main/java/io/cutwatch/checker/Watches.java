package io.cutwatch.checker;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.index.ChangeLogs;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Term;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A checker's watches, each placed on its shards, by the key of its arming. */
final class Watches {
  /** The most shards of each kind: for watches that are whole, and for parts of divided ones. */
  static final int MAX_SHARDS = ChangeLogs.BUCKETS;

  private static final int LARGE_ROSTER = 1_000;
  private static final int SMALL_RUN_PARTS = 4;

  // What a part takes of the heap: for itself, each process, and each character of its condition.
  private static final long PART_BYTES = 16 << 10;
  private static final long PROCESS_BYTES = 96;
  private static final long CHARACTER_BYTES = 64;
  private static final long LEAST_DIVIDING_BYTES = 2 << 20;

  private final RunIndex run;
  private final List<ShardTask> shards;
  private final Findings findings;
  private final Map<String, SharedWatch> watches = new LinkedHashMap<>();
  private KeptBases bases;
  private long dividingBytes;

  /** Of all watches: their parts beyond the first, and the conditions of those. */
  private long furtherParts;

  private long furtherCharacters;

  Watches(RunIndex run, List<ShardTask> shards, KeptBases bases, Findings findings) {
    this.run = run;
    this.shards = shards;
    this.bases = bases;
    this.findings = findings;
  }

  void add(Assignment assignment) {
    SharedWatch present = watches.get(assignment.key());
    if (present != null && present.assignment.contains(assignment)) {
      present.narrow(assignment);
    } else {
      // Whole watches come first, since a wide one is the longest task of a step.
      int divided = shards.size() / 2;
      List<ShardTask> tasks =
          hasRoomToDivide(assignment) && assignment.dividesByKey()
              ? shards.subList(divided, divided + parts())
              : List.of(
                  Collections.min(
                      shards.subList(0, parts()), Comparator.comparingInt(ShardTask::size)));
      var watch = newWatch(assignment, tasks, Pager::newScratch);
      remove(assignment.key());
      watches.put(assignment.key(), watch);
      count(watch, 1);
    }
  }

  /**
   * Watches that are added from now on are divided only while that takes no more heap than this.
   */
  void resize(long bytes) {
    dividingBytes = Math.max(LEAST_DIVIDING_BYTES, bytes);
  }

  /** Each part has a cursor in each process. Many watches keep all threads busy undivided. */
  private boolean hasRoomToDivide(Assignment assignment) {
    List<String> roster = run.facts().roster();
    long processes = Math.max(run.all().size(), roster == null ? LARGE_ROSTER : roster.size());
    long more = parts() - 1L;
    long characters = furtherCharacters + more * assignment.spec().condition().length();
    return (furtherParts + more) * (PART_BYTES + PROCESS_BYTES * processes)
            + CHARACTER_BYTES * characters
        <= dividingBytes;
  }

  private void count(SharedWatch watch, long sign) {
    long further = sign * (watch.shares.size() - 1);
    furtherParts += further;
    furtherCharacters += further * watch.assignment.spec().condition().length();
  }

  private SharedWatch newWatch(
      Assignment assignment, List<ShardTask> tasks, Function<Pager, Scratch> scratches) {
    return new SharedWatch(assignment, tasks, scratches, bases.of(assignment.arming()), findings);
  }

  /** Each part costs a little at every step, even on one thread, so a small run has fewer. */
  private int parts() {
    List<String> roster = run.facts().roster();
    int wanted = roster != null && roster.size() > LARGE_ROSTER ? MAX_SHARDS : SMALL_RUN_PARTS;
    return Math.min(shards.size() / 2, wanted);
  }

  void remove(String key) {
    SharedWatch removed = watches.remove(key);
    if (removed != null) {
      removed.close();
      count(removed, -1);
    }
  }

  SharedWatch get(String key) {
    return Objects.requireNonNull(watches.get(key), key);
  }

  List<String> keys() {
    return List.copyOf(watches.keySet());
  }

  Stream<SharedWatch> all() {
    return watches.values().stream();
  }

  KeptBases bases() {
    return bases;
  }

  void rebase(KeptBases later) {
    long[] passed = newestCut();
    bases = later;
    for (SharedWatch watch : watches.values()) {
      watch.shares.forEach(share -> share.rebase(later.of(watch.assignment.arming())));
    }
    restartIfCutWentBack(passed);
  }

  /** By timeline, the time of the newest base's cut. */
  private long[] newestCut() {
    return run.all().stream().mapToLong(p -> bases.newest().cutoff(p.history()).time()).toArray();
  }

  /** A base for a late watch may have less of a history, which other watches may have freed. */
  private void restartIfCutWentBack(long[] passed) {
    long[] cut = newestCut();
    List<Timeline> regained =
        IntStream.range(0, passed.length)
            .filter(number -> cut[number] < passed[number])
            .mapToObj(run::numbered)
            .toList();
    if (!regained.isEmpty()) {
      restart(all().map(watch -> watch.assignment).filter(w -> mayUse(w, regained)).toList());
    }
  }

  private boolean mayUse(Assignment watch, List<Timeline> processes) {
    Condition condition = ConditionParser.parse(watch.spec().condition());
    for (Term term : condition.terms()) {
      int flag = run.flagNames().find(term.flag(), false);
      if (processes.stream()
          .filter(process -> condition.applies(term, process.process()))
          .anyMatch(process -> term.negated() || process.declares(flag))) {
        return true;
      }
    }
    return false;
  }

  /** The watches that are still within the cut, which only another checker can have got past. */
  List<Assignment> stragglers(Base trimmed) {
    return watches.values().stream()
        .filter(watch -> !watch.shares.stream().allMatch(share -> share.hasPassed(trimmed)))
        .map(watch -> watch.assignment)
        .toList();
  }

  void restartThose(Predicate<WatchChecker> outdated) {
    restart(
        all().filter(w -> w.shares.stream().anyMatch(outdated)).map(w -> w.assignment).toList());
  }

  void restart(List<Assignment> stragglers) {
    for (Assignment assignment : stragglers) {
      remove(assignment.key());
      add(assignment);
    }
  }

  void save(Saver out) {
    long[] cut = newestCut();
    out.put(cut, cut.length).put(watches.size());
    for (SharedWatch watch : watches.values()) {
      watch.assignment.save(out);
      out.put(watch.tasks.stream().mapToInt(shards::indexOf).toArray(), watch.tasks.size());
      watch.shares.forEach(share -> out.put(share.scratch().number()));
      watch.shares.forEach(share -> share.save(out));
    }
  }

  void load(Loader in) {
    long[] passed = in.nextLongs();
    for (int left = in.nextInt(); left > 0; left--) {
      Assignment assignment = Assignment.load(in);
      List<ShardTask> tasks = Arrays.stream(in.nextInts()).mapToObj(shards::get).toList();
      var watch = newWatch(assignment, tasks, pager -> pager.scratch(in.nextLong()));
      watches.put(assignment.key(), watch);
      count(watch, 1);
      watch.shares.forEach(share -> share.load(in));
    }
    restartIfCutWentBack(passed);
  }
}
