package io.cutwatch.checker.match.fixed;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagFilter;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Literal;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds when a part's flags are up on a namesake, whose history none of its cursors follows. */
final class NamesakeFlags {
  /** Each head asks about a few times, again and again, and the next head about later ones. */
  private static final int SCANS_KEPT = 8;

  /** Where a search stopped, and which of the flags were up there. */
  private record Scan(long through, BitSet raised) {}

  private final List<Literal> part;
  private final Timeline namesake;
  private final WatchContext watch;
  private final TreeMap<Long, Scan> byTimeAsked = new TreeMap<>();

  NamesakeFlags(List<Literal> part, Timeline namesake, WatchContext watch) {
    this.part = part;
    this.namesake = namesake;
    this.watch = watch;
  }

  /** As {@code Intervals.firstUpOn}. */
  long firstUp(long time) {
    if (part.stream().allMatch(term -> namesake.changeCount(term.flag(), true) == 0)) {
      return Breaks.NEVER;
    }
    long trimmed = watch.run().base().cutoff(namesake.history()).time();
    Map.Entry<Long, Scan> before = byTimeAsked.floorEntry(time);
    boolean goesOn = before != null && before.getValue().through >= trimmed;
    Scan scan = advance(goesOn ? before.getValue() : new Scan(0, new BitSet()), time);
    byTimeAsked.put(time, scan);
    if (byTimeAsked.size() > SCANS_KEPT) {
      byTimeAsked.pollFirstEntry();
    }
    return scan.raised.isEmpty() ? Breaks.NEVER : Math.max(time, scan.through);
  }

  private Scan advance(Scan from, long time) {
    var raised = (BitSet) from.raised.clone();
    long through = from.through;
    FlagFilter filter = FlagFilter.of(part.stream().mapToInt(Literal::flag).toArray());
    EventCursor event = EventCursor.after(namesake, through, filter);
    for (; event.hasNext() && (raised.isEmpty() || event.time() <= time); event.skip()) {
      watch.shard().effort().spend(1);
      take(event, raised);
      through = event.time();
    }
    return new Scan(raised.isEmpty() ? namesake.known() : Math.max(time, through), raised);
  }

  private void take(EventCursor event, BitSet raised) {
    if (event.clearsFlags()) {
      raised.clear();
    }
    for (int i = 0; i < part.size(); i++) {
      Literal term = part.get(i);
      if (term.flag() == event.flag() && Key.of(term.key()).equals(event.key())) {
        raised.set(i, event.raises());
      }
    }
  }
}
