package io.cutwatch.checker;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.index.ChangeLogs;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.pattern.Range;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private static final int NARROW_PART = 8;
  private static final int SMALL_CLAN = 16;
  private static final int LARGEST_DIVIDED_CLAN = 2_000;

  /** A watch that could share a matcher. */
  private record Kin(Assignment assignment, Range range, @Nullable SharedWatch started) {
    List<Object> family() {
      return List.of(range.kinship(), assignment.share(), assignment.shares());
    }
  }

  private final RunIndex run;
  private final List<ShardTask> shards;
  private final Findings findings;
  private final Map<String, SharedWatch> watches = new LinkedHashMap<>();
  private final Map<String, Kin> arriving = new LinkedHashMap<>();
  private final Pools pools = new Pools();
  private final Understudies understudies = new Understudies();
  private boolean regroupingIsDue;
  private long nextId;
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
      regroupingIsDue |= !present.assignment.equals(assignment);
      present.narrow(assignment);
    } else {
      Range range = Range.of(assignment.arming());
      remove(assignment.key());
      if (range == null) {
        startAlone(assignment);
      } else {
        arriving.put(assignment.key(), new Kin(assignment, range, null));
        regroupingIsDue = true;
      }
    }
  }

  private List<ShardTask> tasksFor(Assignment assignment) {
    // Whole watches come first, since a wide one is the longest task of a step.
    int divided = shards.size() / 2;
    return parts() > 1
            && hasRoomToDivide(assignment)
            && assignment.dividesByKey()
            && !isNarrow(assignment)
        ? shards.subList(divided, divided + parts())
        : List.of(emptiestWithParityOf(assignment.spec().name()));
  }

  /** Checkers then agree on who {@link Lead leads} a watch, whatever else each has. */
  private ShardTask emptiestWithParityOf(String watch) {
    int parity = (int) (Hashes.mix(watch.hashCode()) >>> 63) % parts();
    return IntStream.iterate(parity, i -> i < parts(), i -> i + 2)
        .mapToObj(shards::get)
        .min(Comparator.comparingInt(ShardTask::size))
        .orElseThrow();
  }

  /** A watch on a small part of a large roster has too few changes to be worth dividing. */
  private boolean isNarrow(Assignment assignment) {
    List<String> roster = run.facts().roster();
    Condition condition = ConditionParser.parse(assignment.spec().condition());
    return roster != null
        && condition.processesAmong(run.rosterIndex(), roster.size()) * NARROW_PART < roster.size();
  }

  private SharedWatch start(Assignment assignment, List<ShardTask> tasks) {
    SharedWatch watch = newWatch(nextId++, assignment, tasks, Pager::newScratch);
    watches.put(assignment.key(), watch);
    return watch;
  }

  private SharedWatch startAlone(Assignment assignment) {
    SharedWatch watch = start(assignment, tasksFor(assignment));
    count(watch, 1);
    return watch;
  }

  /** Starts the kin that have been added. They wait for this so that they can start together. */
  private void regroup() {
    if (!regroupingIsDue) {
      return;
    }
    regroupingIsDue = false;
    Map<List<Object>, List<Kin>> families = new LinkedHashMap<>();
    Stream.concat(
            watches.values().stream()
                .flatMap(
                    w -> Stream.ofNullable(w.range).map(range -> new Kin(w.assignment, range, w))),
            arriving.values().stream())
        .forEach(
            kin -> families.computeIfAbsent(kin.family(), first -> new ArrayList<>()).add(kin));
    arriving.clear();
    List<List<SharedWatch>> groups = new ArrayList<>();
    for (List<Kin> family : families.values()) {
      Clans.among(family, Kin::range).forEach(clan -> groups.addAll(startClan(clan)));
    }
    pools.narrow();
    pools.regroup(groups);
  }

  /** Returns the watches that should have a pool together. One that began alone stays so. */
  private Collection<List<SharedWatch>> startClan(List<Kin> clan) {
    boolean together = Clans.gainsByAPool(clan.stream().map(Kin::range).toList());
    List<ShardTask> shared = together ? tasksFor(clan) : null;
    Map<Object, List<SharedWatch>> groups = new LinkedHashMap<>();
    for (Kin kin : clan) {
      SharedWatch watch = kin.started;
      if (watch == null) {
        watch = shared == null ? startAlone(kin.assignment) : start(kin.assignment, shared);
      }
      if (watch.pool != null || (together && kin.started == null)) {
        Object group = together ? List.of(watch.tasks, watch.base().number()) : watch;
        groups.computeIfAbsent(group, first -> new ArrayList<>()).add(watch);
      }
    }
    return groups.values();
  }

  /** Each member has a small part beside each of the pool's, so a large clan has fewer. */
  private List<ShardTask> tasksFor(List<Kin> clan) {
    int divided = shards.size() / 2;
    Kin first = clan.get(0);
    if (!first.assignment.dividesByKey() || clan.size() > LARGEST_DIVIDED_CLAN) {
      int hash = first.range.kinship().terms().toString().hashCode();
      return List.of(shards.get(divided + Math.floorMod(hash, divided)));
    }
    // Beside the parts of every other divided watch, its few would be the longest tasks.
    return clan.size() > SMALL_CLAN && parts() > SMALL_RUN_PARTS
        ? shards.subList(0, SMALL_RUN_PARTS)
        : shards.subList(divided, divided + parts());
  }

  /** Call between reading and the shards' turns. */
  void beforeTurns(long nowNanos) {
    regroup();
    for (SharedWatch left : pools.beforeTurns(run)) {
      count(left, 1);
      regroupingIsDue = true;
    }
    understudies.expire(nowNanos);
  }

  /** The watch itself, or a copy of it that goes through the run alone. */
  SharedWatch withNearMiss(SharedWatch watch) {
    return watch.knowsItsNearMiss() || watches.get(watch.assignment.key()) != watch
        ? watch
        : understudies.of(watch);
  }

  /** Of each pool, and then of each arming up to this one. */
  List<List<WatchChecker>> partsOfEach(long lastArmingId) {
    regroup();
    return Stream.concat(
            pools.all().stream().map(pool -> pool.parts),
            all()
                .filter(watch -> watch.assignment.arming().id() <= lastArmingId)
                .map(watch -> watch.shares))
        .toList();
  }

  int pools() {
    regroup();
    return pools.all().size();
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
    long further = watch.pool == null ? sign * (watch.shares.size() - 1) : 0;
    furtherParts += further;
    furtherCharacters += further * watch.assignment.spec().condition().length();
  }

  private SharedWatch newWatch(
      long id, Assignment assignment, List<ShardTask> tasks, Function<Pager, Scratch> scratches) {
    return new SharedWatch(
        id, assignment, tasks, scratches, bases.of(assignment.arming()), findings);
  }

  /** Each part costs a little at every step, even on one thread, so a small run has fewer. */
  private int parts() {
    List<String> roster = run.facts().roster();
    int wanted = roster != null && roster.size() > LARGE_ROSTER ? MAX_SHARDS : SMALL_RUN_PARTS;
    return Math.min(shards.size() / 2, wanted);
  }

  void remove(String key) {
    SharedWatch removed = watches.remove(key);
    arriving.remove(key);
    if (removed != null) {
      regroupingIsDue |= removed.pool != null;
      pools.remove(removed);
      understudies.dismiss(removed);
      removed.close();
      count(removed, -1);
    }
  }

  SharedWatch get(String key) {
    regroup();
    return Objects.requireNonNull(watches.get(key), key);
  }

  Optional<SharedWatch> find(String key) {
    regroup();
    return Optional.ofNullable(watches.get(key));
  }

  List<String> namesOfFailed() {
    return watches.values().stream().filter(SharedWatch::hasFailed).map(SharedWatch::name).toList();
  }

  List<String> keys() {
    return Stream.concat(watches.keySet().stream(), arriving.keySet().stream()).toList();
  }

  Stream<SharedWatch> all() {
    regroup();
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
    understudies.dismissAll();
    regroupingIsDue = true;
    restartIfCutWentBack(passed);
    restart(pools.rebase());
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
      restart(
          watches.values().stream()
              .map(watch -> watch.assignment)
              .filter(w -> mayUse(w, regained))
              .toList());
    }
  }

  private boolean mayUse(Assignment watch, List<Timeline> processes) {
    Condition condition = ConditionParser.parse(watch.spec().condition());
    for (Term term : FlagsOnly.recorded(condition).terms()) {
      int flag = run.flagNames().find(term.flag(), false);
      if (processes.stream()
          .filter(process -> condition.applies(term, process.process()))
          .anyMatch(process -> term.negated() || process.declares(flag))) {
        return true;
      }
    }
    return false;
  }

  /**
   * The watches that are still within the cut, which only another checker can have got past, and
   * those that the trim did not wait for.
   */
  List<Assignment> stragglers(Base trimmed) {
    boolean poolsHave = pools.haveAllPassed(trimmed);
    if (!poolsHave) {
      closeEmptyPools();
    }
    return watches.values().stream()
        .filter(
            watch ->
                !trimmed.covers(watch.assignment.arming())
                    || !watch.shares.stream()
                        .allMatch(share -> share.hasPassed(trimmed, poolsHave)))
        .map(watch -> watch.assignment)
        .toList();
  }

  List<String> restartThose(Predicate<WatchChecker> outdated) {
    List<Assignment> those =
        all().filter(w -> w.shares.stream().anyMatch(outdated)).map(w -> w.assignment).toList();
    restart(those);
    return those.stream().map(Assignment::key).toList();
  }

  void restart(List<Assignment> stragglers) {
    for (Assignment assignment : stragglers) {
      remove(assignment.key());
      add(assignment);
    }
    if (!stragglers.isEmpty()) {
      closeEmptyPools();
    }
  }

  private void closeEmptyPools() {
    pools.closeEmpty();
    regroupingIsDue = true;
  }

  /** Call before the scratches are frozen, since this opens and closes some. */
  void beforeSnapshot() {
    regroup();
  }

  void save(Saver out) {
    understudies.save(out, shards);
    long[] cut = newestCut();
    out.put(nextId).put(cut, cut.length).put(watches.size());
    for (SharedWatch watch : watches.values()) {
      watch.assignment.save(out.put(watch.id));
      out.put(watch.tasks.stream().mapToInt(shards::indexOf).toArray(), watch.tasks.size());
      watch.shares.forEach(share -> out.put(share.scratch().number()));
    }
    pools.save(
        out, () -> watches.values().forEach(w -> w.shares.forEach(share -> share.save(out))));
  }

  void load(Loader in) {
    Understudies.discardSaved(in, shards);
    nextId = in.nextLong();
    long[] passed = in.nextLongs();
    Map<Long, SharedWatch> byId = new HashMap<>();
    for (int left = in.nextInt(); left > 0; left--) {
      long id = in.nextLong();
      Assignment assignment = Assignment.load(in);
      List<ShardTask> tasks = Arrays.stream(in.nextInts()).mapToObj(shards::get).toList();
      var watch = newWatch(id, assignment, tasks, pager -> pager.scratch(in.nextLong()));
      watches.put(assignment.key(), watch);
      byId.put(id, watch);
    }
    pools.load(
        in, byId, () -> watches.values().forEach(w -> w.shares.forEach(share -> share.load(in))));
    watches.values().stream().filter(watch -> watch.pool == null).forEach(watch -> count(watch, 1));
    regroupingIsDue = true;
    restartIfCutWentBack(passed);
    restart(pools.rebase());
  }
}
