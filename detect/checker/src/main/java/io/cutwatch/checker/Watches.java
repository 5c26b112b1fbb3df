package io.cutwatch.checker;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.index.ChangeLogs;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.Assignment;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** A checker's watches, each placed on its shards, by the key of its arming. */
final class Watches {
  /** The most shards of each kind: for watches that are whole, and for parts of divided ones. */
  static final int MAX_SHARDS = ChangeLogs.BUCKETS;

  private static final int LARGE_ROSTER = 1_000;
  private static final int SMALL_RUN_PARTS = 4;

  private final RunIndex run;
  private final List<ShardTask> shards;
  private final Findings findings;
  private final Map<String, SharedWatch> watches = new LinkedHashMap<>();
  private KeptBases bases;

  Watches(RunIndex run, List<ShardTask> shards, KeptBases bases, Findings findings) {
    this.run = run;
    this.shards = shards;
    this.bases = bases;
    this.findings = findings;
  }

  void add(Assignment assignment) {
    SharedWatch present = watches.get(assignment.key());
    if (present == null || !present.assignment.equals(assignment)) {
      // Whole watches come first, since a wide one is the longest task of a step.
      int divided = shards.size() / 2;
      List<ShardTask> tasks =
          assignment.dividesByKey()
              ? shards.subList(divided, divided + parts())
              : List.of(
                  Collections.min(
                      shards.subList(0, parts()), Comparator.comparingInt(ShardTask::size)));
      var watch = newWatch(assignment, tasks, Pager::newScratch);
      remove(assignment.key());
      watches.put(assignment.key(), watch);
    }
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
    bases = later;
    for (SharedWatch watch : watches.values()) {
      watch.shares.forEach(share -> share.rebase(later.of(watch.assignment.arming())));
    }
  }

  /** The watches that are still within the cut, which only another checker can have got past. */
  List<Assignment> stragglers(Base trimmed) {
    return watches.values().stream()
        .filter(watch -> !watch.shares.stream().allMatch(share -> share.hasPassed(trimmed)))
        .map(watch -> watch.assignment)
        .toList();
  }

  void restart(List<Assignment> stragglers) {
    for (Assignment assignment : stragglers) {
      remove(assignment.key());
      add(assignment);
    }
  }

  void save(Saver out) {
    out.put(watches.size());
    for (SharedWatch watch : watches.values()) {
      watch.assignment.save(out);
      out.put(watch.tasks.stream().mapToInt(shards::indexOf).toArray(), watch.tasks.size());
      watch.shares.forEach(share -> out.put(share.scratch().number()));
      watch.shares.forEach(share -> share.save(out));
    }
  }

  void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      Assignment assignment = Assignment.load(in);
      List<ShardTask> tasks = Arrays.stream(in.nextInts()).mapToObj(shards::get).toList();
      var watch = newWatch(assignment, tasks, pager -> pager.scratch(in.nextLong()));
      watches.put(assignment.key(), watch);
      watch.shares.forEach(share -> share.load(in));
    }
  }
}
