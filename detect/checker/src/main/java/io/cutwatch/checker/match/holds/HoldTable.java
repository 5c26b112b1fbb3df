package io.cutwatch.checker.match.holds;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.quotas.Lanes;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Term;
import java.util.List;

/**
 * The holds of one term, by key. A key is <em>crowded</em> once it may have had enough for a match.
 */
abstract class HoldTable implements Lanes {
  final WatchContext watch;
  final RunIndex run;
  final Scratch scratch;
  final Atom atom;
  final Term term;
  final CrowdedKeys crowded;
  final HashIndex byKey;

  private final Prefetch prefetch;
  private final int ordinal;
  private final boolean overAllKeys;

  /** {@code ordinal} counts the watch's terms with holds. */
  HoldTable(WatchContext watch, Atom atom, Term term, int ordinal) {
    this.watch = watch;
    this.atom = atom;
    this.term = term;
    this.ordinal = ordinal;
    run = watch.run();
    scratch = watch.shard().scratch();
    overAllKeys = term.key() instanceof Glob;
    crowded = new CrowdedKeys(scratch);
    byKey = new HashIndex(scratch);
    prefetch = new Prefetch(scratch);
  }

  /**
   * Returns the key's entry of {@link #crowded} if a hold begins that may complete a match, and
   * else NULL.
   */
  abstract long take(Change change);

  /** That entry, or NULL. */
  abstract long crowdOf(Key key);

  /** Call this until it is true, before any other call. False if the effort ran out. */
  abstract boolean advance();

  abstract boolean isIdle();

  /** The most chains that a key has had since the last call, if far over the count; or 0. */
  int takeLargestCrowd() {
    return 0;
  }

  /** For a restart or a gap. */
  void endAll(Change clearing) {}

  void floorMoved() {}

  /** Frees some of what ended by the floor, and returns whether there may be more. */
  boolean collectSome(long most) {
    return false;
  }

  /** Whether it has withheld its holds from all sweeps, and need not any longer. */
  boolean mayRelease() {
    return false;
  }

  /** Every crowded key must then be proposed. */
  void release() {}

  List<KeptInterval> lastMiss() {
    return List.of();
  }

  final boolean isOverAllKeys() {
    return overAllKeys;
  }

  /** The key under which it counts the change. */
  final Key keyOf(Change change) {
    return overAllKeys ? Key.NONE : change.key();
  }

  /** Unique among the watch's terms, and not 0. */
  final int laneId(int lane) {
    return 1 + ordinal + lane * ConditionParser.MAX_AT_LEAST;
  }

  final List<Literal> literalOn(Timeline process, String key) {
    return List.of(
        new Literal(process, false, atom.flag(), atom.flagName(), overAllKeys ? "*" : key));
  }

  /** The flag of the hold that began at this time. Over all keys, its key may have been trimmed. */
  final String spell(Timeline process, long time, String key) {
    if (!overAllKeys) {
      return new FlagName(term.flag(), term.key() == null ? null : key).toString();
    }
    EventCursor event = EventCursor.after(process, time - 1);
    return event.hasNext() && event.time() == time
        ? new FlagName(term.flag(), event.key().text()).toString()
        : Names.spell(term.flag()) + "[*]";
  }

  abstract int rowWords();

  final void prefetch(List<Change> changes) {
    prefetch(prefetch, overAllKeys ? List.of() : changes, byKey, rowWords());
  }

  static void prefetch(Prefetch prefetch, List<Change> changes, HashIndex byKey, int words) {
    prefetch.clear();
    for (int i = 0; i < changes.size(); i++) {
      prefetch.add(KeyPrint.high(changes.get(i).key()));
    }
    prefetch.lookUpIn(byKey);
    prefetch.load(words);
  }

  void save(Saver out) {
    crowded.save(out);
    byKey.save(out);
  }

  void load(Loader in) {
    crowded.load(in);
    byKey.load(in);
  }
}
