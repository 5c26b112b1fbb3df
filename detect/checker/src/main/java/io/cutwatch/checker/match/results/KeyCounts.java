package io.cutwatch.checker.match.results;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.PartsSeen;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.Interests;
import io.cutwatch.checker.match.pattern.KeyShape;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Counts how often each of a watch's terms that select keys came to hold. The index counts only
 * whole flags. So this scans what had been read when the watch began, and is told of the rest.
 */
public final class KeyCounts {
  /** The change that makes a term hold. Its key is a {@link Key}, or else {@link KeyParts}. */
  private record Onset(int flag, Object key, boolean raises) {}

  /** The sets are of timelines: those that have set any key, and one with its number of parts. */
  private record Divided(
      Onset onset, KeyShape shape, Long2LongHashMap byTimeline, BitSet withAny, BitSet withOwn) {}

  /** The events of a process that were read before these flags were followed. */
  private record Scan(Timeline process, BitSet flags, EventCursor cursor, long lastPosition) {}

  private final RunIndex run;
  private final Effort effort;
  private final Condition condition;
  private final List<Term> terms;

  /** By timeline. A late roster may leave some out. */
  private final Map<Onset, Long2LongHashMap> counts = new LinkedHashMap<>();

  private final List<Divided> divided = new ArrayList<>(0);
  private final Int2ObjectHashMap<Interest> followed = new Int2ObjectHashMap<>();
  private final List<Runnable> unfollowers = new ArrayList<>();
  private final Queue<Scan> scans = new ArrayDeque<>(0);
  private int flagsSeen;

  public KeyCounts(Shard shard, Condition condition, List<Term> terms) {
    run = shard.run();
    effort = shard.effort();
    this.condition = condition;
    this.terms = terms.stream().filter(Term::selectsKeys).toList();
  }

  /** Returns whether the effort ran out before the counts were up to date. */
  public boolean step() {
    if (!terms.isEmpty() && flagsSeen < run.flagNames().all().size()) {
      flagsSeen = run.flagNames().all().size();
      planScans(follow(any -> true));
    }
    for (Scan scan = scans.peek(); scan != null; scans.remove(), scan = scans.peek()) {
      for (EventCursor event = scan.cursor;
          event.hasNext() && event.position() <= scan.lastPosition;
          event.skip()) {
        if (effort.exhausted()) {
          return true;
        }
        effort.spend(1);
        if (scan.flags.get(event.flag())
            && run.flagNames().isChange(event.flag(), event.hasValue())
            && requireNonNull(followed.get(event.flag())).coversKey(event.keyRoute())) {
          count(event.flag(), scan.process.number(), event.key(), event.raises());
        }
      }
    }
    return false;
  }

  /** Returns those of these flags that it was not following. */
  private BitSet follow(IntPredicate among) {
    List<Term> fresh =
        terms.stream()
            .filter(
                term ->
                    flagOf(term) != FlagNames.NONE
                        && among.test(flagOf(term))
                        && !followed.containsKey(flagOf(term)))
            .toList();
    fresh.forEach(this::startCount);
    var flags = new BitSet();
    for (Interest own : Interests.of(condition, fresh, run.flagNames())) {
      int flag = own.flag();
      // Any process's key can show that a term under NOT has the right number of parts.
      boolean awaitsAKey =
          fresh.stream()
              .anyMatch(t -> flagOf(t) == flag && t.negated() && t.key() instanceof KeyParts);
      Interest interest = awaitsAKey ? new Interest(flag, null, null) : own;
      flags.set(flag);
      followed.put(flag, interest);
      unfollowers.add(
          run.changes()
              .tell(
                  interest,
                  run.flagNames().isChange(flag, true),
                  (timeline, key, raises) -> count(flag, timeline, key, raises)));
    }
    return flags;
  }

  private void startCount(Term term) {
    var byTimeline = new Long2LongHashMap(0);
    if (counts.putIfAbsent(onsetOf(term), byTimeline) == null && term.key() instanceof KeyParts) {
      divided.add(
          new Divided(onsetOf(term), KeyShape.of(term), byTimeline, new BitSet(), new BitSet()));
    }
  }

  private void planScans(BitSet flags) {
    Set<Timeline> planned = new HashSet<>();
    for (int i = 0; !flags.isEmpty() && i < run.firstRaises().size(); i++) {
      RunIndex.FirstRaise first = run.firstRaises().get(i);
      Timeline process = first.timeline();
      if (flags.get(first.flag())
          && requireNonNull(followed.get(first.flag())).covers(process)
          && planned.add(process)) {
        scans.add(
            new Scan(
                process, flags, EventCursor.after(process, first.time() - 1), process.position()));
      }
    }
  }

  private void count(int flag, int timeline, Key key, boolean raises) {
    Long2LongHashMap byTimeline =
        counts.size() == divided.size() ? null : counts.get(new Onset(flag, key, raises));
    if (byTimeline != null) {
      byTimeline.put(timeline, byTimeline.get(timeline) + 1);
    }
    for (Divided each : divided) {
      if (each.onset.flag == flag && !each.withOwn.get(timeline)) {
        each.withAny.set(timeline);
        each.withOwn.set(timeline, key.partCount() == each.shape.size());
      }
      if (each.onset.flag == flag && each.onset.raises == raises && each.shape.fits(key)) {
        each.byTimeline.put(timeline, each.byTimeline.get(timeline) + 1);
      }
    }
  }

  private int flagOf(Term term) {
    return run.flagNames().find(term.flag(), true);
  }

  private Onset onsetOf(Term term) {
    return new Onset(
        flagOf(term),
        term.key() instanceof Name name ? Key.of(name.text()) : requireNonNull(term.key()),
        !term.negated());
  }

  /** 0 for a term that selects no keys. */
  long of(Term term) {
    Long2LongHashMap byTimeline = term.selectsKeys() ? counts.get(onsetOf(term)) : null;
    long[] sum = {0};
    if (byTimeline != null) {
      byTimeline.forEachLong(
          (timeline, onsets) -> sum[0] += isAbout(term, (int) timeline) ? onsets : 0);
    }
    return sum[0];
  }

  private boolean isAbout(Term term, int timeline) {
    String name = run.numbered(timeline).process();
    return condition.applies(term, name) && !term.leavesOut(name, run.roster());
  }

  /** For a term whose key has parts. */
  PartsSeen partsSeen(Term term) {
    Onset onset = onsetOf(term);
    IntPredicate isOwn = timeline -> isAbout(term, timeline);
    for (Divided each : divided) {
      if (each.onset.equals(onset) && each.withAny.stream().anyMatch(isOwn)) {
        return each.withOwn.stream().anyMatch(isOwn)
            ? PartsSeen.ITS_NUMBER
            : PartsSeen.ONLY_OTHER_NUMBERS;
      }
    }
    return PartsSeen.NO_KEY;
  }

  /** Whether any process has set a key with as many parts as the term has. */
  boolean hasSeenItsParts(Term term) {
    Onset onset = onsetOf(term);
    return divided.stream().anyMatch(each -> each.onset.equals(onset) && !each.withOwn.isEmpty());
  }

  public boolean hasPassed(Base base) {
    return terms.stream()
            .mapToInt(this::flagOf)
            .allMatch(flag -> flag == FlagNames.NONE || followed.containsKey(flag))
        && scans.stream().allMatch(scan -> scan.cursor.hasPassed(base));
  }

  public void close() {
    unfollowers.forEach(Runnable::run);
    unfollowers.clear();
  }

  public void save(Saver out) {
    out.put(followed.keySet().stream().mapToInt(flag -> flag).toArray(), followed.size());
    for (Long2LongHashMap byTimeline : inOrderOfTerms()) {
      out.put(byTimeline.size());
      byTimeline.forEachLong((timeline, onsets) -> out.put(timeline).put(onsets));
    }
    for (Divided each : dividedInOrder()) {
      saveBits(out, each.withAny);
      saveBits(out, each.withOwn);
    }
    out.put(scans.size());
    for (Scan scan : scans) {
      saveBits(out.put(scan.process.number()), scan.flags);
      scan.cursor.save(out.put(scan.lastPosition));
    }
  }

  private List<Long2LongHashMap> inOrderOfTerms() {
    return terms.stream()
        .map(this::onsetOf)
        .distinct()
        .flatMap(onset -> Stream.ofNullable(counts.get(onset)))
        .toList();
  }

  /** Flags come to be followed in any order. */
  private List<Divided> dividedInOrder() {
    return divided.stream().sorted(Comparator.comparingInt(each -> each.onset.flag)).toList();
  }

  public void load(Loader in) {
    follow(loadBits(in)::get);
    for (Long2LongHashMap byTimeline : inOrderOfTerms()) {
      for (int left = in.nextInt(); left > 0; left--) {
        byTimeline.put(in.nextLong(), in.nextLong());
      }
    }
    for (Divided each : dividedInOrder()) {
      each.withAny.or(loadBits(in));
      each.withOwn.or(loadBits(in));
    }
    for (int left = in.nextInt(); left > 0; left--) {
      Timeline process = run.numbered(in.nextInt());
      var scan = new Scan(process, loadBits(in), new EventCursor(process, 0), in.nextLong());
      scan.cursor.load(in);
      scans.add(scan);
    }
  }

  private static void saveBits(Saver out, BitSet bits) {
    out.put(bits.stream().toArray(), bits.cardinality());
  }

  private static BitSet loadBits(Loader in) {
    var flags = new BitSet();
    Arrays.stream(in.nextInts()).forEach(flags::set);
    return flags;
  }
}
