package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.once.OnceTerms;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Clocks.Distance;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Under FOR, a proposal is no match until its time is up, and NOT ONCE mostly rules it out long
 * before. So it waits here without becoming an instance, and gets a brief look at growing ages.
 * Each length of wait has a queue, which is thus in order of time.
 *
 * <p>A proposal leaves before anything is taken that could be late enough to match it, so nothing
 * need be kept from trimming for its sake.
 *
 * <pre>
 * entry:  next, size, when its wait ends, the newcomer's point and wall time, its binding
 * </pre>
 */
final class Postponements {
  private static final long SHORTEST_WAIT_MICROS = 50_000;

  /** The first look comes no sooner than this many of those, unless time is short. */
  private static final int FIRST_WAITS = 16;

  /** Each waits four times as long as the one before. */
  private static final int QUEUES = 12;

  private static final int LOOK_EFFORT = 20;

  private static final int NEXT = 0;
  private static final int SIZE = 1;
  private static final int WAKES = 2;
  private static final int POINT = 3;
  private static final int WALL = 4;
  private static final int BINDING = 5;

  private final WatchContext watch;
  private final RunIndex run;
  private final Scratch scratch;
  private final Effort effort;
  private final OnceTerms once;
  private final Newcomer newcomer;
  private final StoredBindings bindings;
  private final Binding binding;
  private final FreeLists entries;
  private final long shortestWait;
  private long[] firsts = new long[QUEUES];
  private long[] lasts = new long[QUEUES];

  /** The latest wall time that it has been told of. */
  private long now = HistoryFormat.NO_WALL;

  private long sightedVersion = -1;

  /** Null unless the watch has FOR, and only NOT ONCE can end. */
  static @Nullable Postponements of(
      WatchContext watch, Pattern pattern, OnceTerms once, Newcomer newcomer) {
    boolean helps =
        watch.origin().condition().forMicros() != null
            && pattern.allAtoms().allMatch(Atom::isOnce)
            && pattern.allAtoms().anyMatch(Atom::negated);
    return helps ? new Postponements(watch, pattern, once, newcomer) : null;
  }

  private Postponements(WatchContext watch, Pattern pattern, OnceTerms once, Newcomer newcomer) {
    this.watch = watch;
    this.once = once;
    this.newcomer = newcomer;
    run = watch.run();
    scratch = watch.shard().scratch();
    effort = watch.shard().effort();
    bindings =
        new StoredBindings(watch.shard(), IntStream.range(0, pattern.variables().size()).toArray());
    binding = new Binding(pattern);
    entries = new FreeLists(scratch, Scratch.Arena.INSTANCES);
    shortestWait = run.thresholds().cap((int) SHORTEST_WAIT_MICROS);
  }

  /** Call for every change that the matcher takes. */
  void passTo(long wall) {
    now = Math.max(now, wall);
  }

  /** A process may have lived until it was found dead. */
  void passToLastSighting() {
    sightedVersion = run.version();
    if (isEmpty()) {
      return;
    }
    effort.spend(run.opened().size());
    for (Timeline each : run.opened()) {
      passTo(each.readProgress().unreadBytes() == 0 ? each.lastAliveWall() : each.latestWall());
      Death death = each.deathBefore(each.known() + 1);
      passTo(death == null ? now : death.deadByMicros());
    }
  }

  /** Returns false if the newcomer's proposal is due already. */
  boolean add(Binding proposed) {
    int queue = queueFor(newcomer.wall());
    if (queue < 0) {
      return false;
    }
    long words = BINDING + bindings.wordsFor(proposed);
    long entry = entries.allocate(words);
    scratch.set(entry + SIZE, words);
    scratch.set(entry + POINT, newcomer.point());
    scratch.set(entry + WALL, newcomer.wall());
    bindings.write(entry + BINDING, proposed);
    append(queue, entry);
    return true;
  }

  /** The longest wait that ends in time, and at most quadruples its age; or -1. */
  private int queueFor(long startWall) {
    if (startWall == HistoryFormat.NO_WALL) {
      return -1;
    }
    long due = run.clocks().earliest(startWall, -watch.limits().slackMicros(), Distance.APART);
    long most =
        due <= now
            ? 0
            : Math.min(due - now, Math.max(FIRST_WAITS * shortestWait, 3 * (now - startWall)));
    int queue = -1;
    while (queue + 1 < QUEUES && waitOf(queue + 1) <= most) {
      queue++;
    }
    return queue;
  }

  private long waitOf(int queue) {
    return shortestWait << (2 * queue);
  }

  private void append(int queue, long entry) {
    scratch.set(entry + NEXT, NULL);
    scratch.set(entry + WAKES, now + waitOf(queue));
    if (firsts[queue] == NULL) {
      firsts[queue] = entry;
    } else {
      scratch.set(lasts[queue] + NEXT, entry);
    }
    lasts[queue] = entry;
  }

  /** Looks at those that have waited, each as the newcomer. Returns false if it had to stop. */
  boolean release(Consumer<Binding> propose) {
    for (int queue = 0; queue < QUEUES; queue++) {
      while (hasWoken(queue)) {
        if (effort.exhausted() || !watch.hasRoom()) {
          return false;
        }
        long entry = firsts[queue];
        firsts[queue] = scratch.get(entry + NEXT);
        lookAt(entry, propose);
      }
    }
    return true;
  }

  private boolean hasWoken(int queue) {
    return firsts[queue] != NULL && scratch.get(firsts[queue] + WAKES) <= now;
  }

  private void lookAt(long entry, Consumer<Binding> propose) {
    effort.spend(LOOK_EFFORT);
    long point = scratch.get(entry + POINT);
    long wall = scratch.get(entry + WALL);
    newcomer.arrive(run.numbered(PackedPoint.timeline(point)), PackedPoint.time(point), wall);
    binding.undo(0);
    bindings.read(entry + BINDING, binding);
    boolean stands = !once.ruleOut(binding, newcomer);
    int queue = stands ? queueFor(wall) : -1;
    if (queue >= 0) {
      append(queue, entry);
      return;
    }
    entries.free(entry, scratch.get(entry + SIZE));
    if (stands) {
      propose.accept(binding);
    }
  }

  boolean hasAnyDue() {
    boolean mayLag = run.facts().finished() && sightedVersion != run.version();
    return mayLag ? !isEmpty() : IntStream.range(0, QUEUES).anyMatch(this::hasWoken);
  }

  boolean isEmpty() {
    return Arrays.stream(firsts).allMatch(first -> first == NULL);
  }

  void save(Saver out) {
    entries.save(out.put(firsts, QUEUES).put(lasts, QUEUES).put(now));
  }

  void load(Loader in) {
    firsts = in.nextLongs();
    lasts = in.nextLongs();
    now = in.nextLong();
    entries.load(in);
  }
}
