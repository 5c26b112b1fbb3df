package io.cutwatch.checker;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.pattern.Range;
import io.cutwatch.checker.match.variables.Members;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One matcher for several kin, with one part on each of their shards. */
final class Pool {
  final Range range;
  final List<ShardTask> tasks;
  final List<WatchChecker> parts = new ArrayList<>();
  private final List<Members> members = new ArrayList<>();

  /** Has the share of its members, and the condition of any one. */
  private Assignment assignment;

  Pool(
      Range range,
      Assignment like,
      List<ShardTask> tasks,
      Function<Pager, Scratch> scratches,
      Base base) {
    this.range = range;
    this.tasks = tasks;
    Long since = range.sinceMicros() == Long.MIN_VALUE ? null : range.sinceMicros();
    assignment =
        new Assignment(
            new WatchSpec("", like.spec().condition(), since), like.share(), like.shares());
    Condition condition = range.condition();
    for (ShardTask task : tasks) {
      var own = new Members();
      Assignment part = assignment.part(parts.size(), tasks.size());
      members.add(own);
      parts.add(
          task.add(
              scratches.apply(task.pager),
              shard -> WatchChecker.ofPool(shard, part, condition, base, own)));
    }
  }

  Assignment assignment() {
    return assignment;
  }

  Base base() {
    return parts.get(0).base();
  }

  /** Whether it has the keys and the floor that the watch has, on the same shards. */
  boolean suits(SharedWatch watch) {
    return tasks.equals(watch.tasks)
        && base().number() == watch.base().number()
        && assignment.share() == watch.assignment.share()
        && assignment.shares() == watch.assignment.shares();
  }

  void admit(SharedWatch watch) {
    watch.pool = this;
    for (int i = 0; i < parts.size(); i++) {
      watch.shares.get(i).join(members.get(i), watch.id);
    }
  }

  boolean canHandOverTo(Pool other) {
    return IntStream.range(0, parts.size())
        .allMatch(i -> members.get(i).canMoveTo(other.members.get(i)));
  }

  void narrow(int share, int shares) {
    assignment = new Assignment(assignment.arming(), share, shares);
    for (int i = 0; i < parts.size(); i++) {
      parts.get(i).narrow(assignment.part(i, parts.size()));
    }
  }

  void close() {
    for (int i = 0; i < parts.size(); i++) {
      tasks.get(i).remove(parts.get(i));
    }
  }
}
