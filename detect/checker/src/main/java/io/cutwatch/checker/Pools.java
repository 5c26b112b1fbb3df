package io.cutwatch.checker;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.pattern.Kinship;
import io.cutwatch.checker.match.pattern.Range;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A checker's pools. A pool's range never changes, and a watch needs every proposal from its base
 * on. So a watch that comes later begins in a new pool, and members move to the pool that is meant
 * for their clan once that is level with theirs.
 */
final class Pools {
  /** Comparing two pools takes a look at each process. */
  private static final int STEPS_PER_REVIEW = 16;

  private static final int STEPS_PER_LOOK_AT_ALL = 4 * STEPS_PER_REVIEW;

  private final List<Pool> pools = new ArrayList<>();
  private final Set<SharedWatch> members = new LinkedHashSet<>();

  /** Of the members that are not yet in the pool that is meant for them. */
  private final Map<SharedWatch, Pool> destinations = new LinkedHashMap<>();

  private long preparedOutline = -1;
  private long steps;

  /**
   * Gives each group a pool. Its watches have the same shards, share and base, and are members
   * already or have yet to take a step.
   */
  void regroup(List<List<SharedWatch>> groups) {
    destinations.clear();
    Map<Kinship, List<Pool>> unclaimed =
        pools.stream().collect(Collectors.groupingBy(pool -> pool.range.kinship()));
    for (List<SharedWatch> group : groups) {
      Range wanted = rangeOf(group);
      List<Pool> candidates = unclaimed.getOrDefault(wanted.kinship(), new ArrayList<>());
      Optional<Pool> running =
          candidates.stream()
              .filter(pool -> pool.suits(group.get(0)) && pool.range.isLittleMoreThan(wanted))
              .findFirst();
      running.ifPresent(candidates::remove);
      Pool destination = running.orElseGet(() -> open(group));
      List<SharedWatch> newcomers = group.stream().filter(watch -> watch.pool == null).toList();
      if (!newcomers.isEmpty()) {
        newcomers.forEach((running.isPresent() ? open(newcomers) : destination)::admit);
      }
      members.addAll(newcomers);
      group.stream()
          .filter(watch -> watch.pool != destination)
          .forEach(watch -> destinations.put(watch, destination));
    }
    preparedOutline = -1;
    closeUnused();
  }

  private static Range rangeOf(List<SharedWatch> kin) {
    return Range.around(kin.stream().map(watch -> requireNonNull(watch.range)).toList());
  }

  private Pool open(List<SharedWatch> kin) {
    SharedWatch first = kin.get(0);
    var pool =
        new Pool(rangeOf(kin), first.assignment, first.tasks, Pager::newScratch, first.base());
    pools.add(pool);
    return pool;
  }

  /** Then {@link #regroup} the rest. */
  void remove(SharedWatch watch) {
    members.remove(watch);
    destinations.remove(watch);
  }

  private void closeUnused() {
    Set<Pool> used = new HashSet<>(destinations.values());
    members.forEach(watch -> used.add(watch.pool));
    pools.stream().filter(pool -> !used.contains(pool)).forEach(Pool::close);
    pools.retainAll(used);
  }

  /** Call between reading and the shards' turns. Returns the members that have left for good. */
  List<SharedWatch> beforeTurns(RunIndex run) {
    if (preparedOutline != run.outlineVersion()) {
      preparedOutline = run.outlineVersion();
      members.forEach(watch -> watch.shares.forEach(WatchChecker::prepare));
      pools.forEach(pool -> pool.parts.forEach(WatchChecker::prepare));
    }
    if (++steps % STEPS_PER_REVIEW != 0) {
      return List.of();
    }
    moveMembers();
    if (steps % STEPS_PER_LOOK_AT_ALL != 0) {
      return List.of();
    }
    List<SharedWatch> leaving = members.stream().filter(SharedWatch::needsOwnMatchers).toList();
    for (SharedWatch watch : leaving) {
      watch.shares.forEach(WatchChecker::leavePool);
      watch.pool = null;
      remove(watch);
    }
    return leaving;
  }

  private void moveMembers() {
    Map<List<Pool>, Boolean> level = new HashMap<>();
    destinations.forEach(
        (watch, to) -> {
          Pool from = requireNonNull(watch.pool);
          if (level.computeIfAbsent(List.of(from, to), pair -> from.canHandOverTo(to))
              && watch.shares.stream().allMatch(WatchChecker::mayChangePools)) {
            to.admit(watch);
          }
        });
    if (destinations.entrySet().removeIf(each -> each.getKey().pool == each.getValue())) {
      closeUnused();
    }
  }

  /** Has each pool give up the keys that all of its members have. */
  void narrow() {
    byPool()
        .forEach(
            (pool, own) -> {
              Assignment first = own.get(0).assignment;
              if (own.stream()
                  .allMatch(
                      w ->
                          w.assignment.share() == first.share()
                              && w.assignment.shares() == first.shares())) {
                pool.narrow(first.share(), first.shares());
              }
            });
  }

  private Map<Pool, List<SharedWatch>> byPool() {
    return members.stream()
        .collect(
            Collectors.groupingBy(
                watch -> requireNonNull(watch.pool), LinkedHashMap::new, Collectors.toList()));
  }

  /**
   * Moves each pool on to its members' latest base. Returns those that stay at an earlier one,
   * which must start again.
   */
  List<Assignment> rebase() {
    members.forEach(
        watch -> requireNonNull(watch.pool).parts.forEach(part -> part.rebase(watch.base())));
    destinations.forEach((watch, pool) -> pool.parts.forEach(part -> part.rebase(watch.base())));
    return members.stream()
        .filter(watch -> watch.base().number() != requireNonNull(watch.pool).base().number())
        .map(watch -> watch.assignment)
        .toList();
  }

  /**
   * Closes the pools that have no members yet, or none left. Call it when watches start again: what
   * was wrong for them may be for those too.
   */
  void closeEmpty() {
    destinations.clear();
    closeUnused();
  }

  boolean haveAllPassed(Base trimmed) {
    return pools.stream()
        .flatMap(pool -> pool.parts.stream())
        .allMatch(part -> part.hasPassed(trimmed, false));
  }

  List<Pool> all() {
    return pools;
  }

  /** Members must be in their pools before they are loaded, and the pools' states refer to them. */
  void save(Saver out, Runnable saveWatches) {
    Map<Pool, List<SharedWatch>> byPool = byPool();
    Map<Pool, SharedWatch> likes = new HashMap<>();
    destinations.forEach((watch, pool) -> likes.put(pool, watch));
    members.forEach(watch -> likes.put(watch.pool, watch));
    out.put(pools.size());
    for (Pool pool : pools) {
      List<SharedWatch> own = byPool.getOrDefault(pool, List.of());
      pool.assignment().save(out.put(requireNonNull(likes.get(pool)).id));
      pool.range.save(out);
      pool.parts.forEach(part -> out.put(part.scratch().number()));
      out.put(own.stream().mapToLong(watch -> watch.id).toArray(), own.size());
    }
    saveWatches.run();
    pools.forEach(pool -> pool.parts.forEach(part -> part.save(out)));
  }

  void load(Loader in, Map<Long, SharedWatch> byId, Runnable loadWatches) {
    for (int left = in.nextInt(); left > 0; left--) {
      SharedWatch like = requireNonNull(byId.get(in.nextLong()));
      Assignment assignment = Assignment.load(in);
      Range range = Range.load(in, assignment.spec());
      var pool =
          new Pool(
              range, assignment, like.tasks, pager -> pager.scratch(in.nextLong()), like.base());
      pools.add(pool);
      for (long id : in.nextLongs()) {
        SharedWatch member = requireNonNull(byId.get(id));
        pool.admit(member);
        members.add(member);
      }
    }
    loadWatches.run();
    pools.forEach(pool -> pool.parts.forEach(part -> part.load(in)));
  }
}
