package io.cutwatch.checker.match.fixed;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Literal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds when a part's flags last fell in lives that no cursor follows, by reading each once. */
final class Falls {
  /** How far a life has been read, and which of the flags were up there. */
  private static final class Scan {
    final BitSet raised = new BitSet();
    long through;
    long lastFall;
  }

  private record Birth(Timeline process, long time) {}

  private final List<Literal> part;
  private final Map<Birth, Scan> scans = new HashMap<>(0);

  Falls(List<Literal> part) {
    this.part = part;
  }

  /** As {@code Intervals.lastFall}. */
  long lastIn(Timeline process, long birth, long end) {
    if (part.stream().allMatch(term -> process.changeCount(term.flag(), true) == 0)) {
      return 0;
    }
    Scan scan = scans.computeIfAbsent(new Birth(process, birth), first -> new Scan());
    EventCursor event = EventCursor.after(process, Math.max(birth, scan.through));
    for (; event.hasNext() && event.time() < end; event.skip()) {
      take(event, scan);
    }
    scan.through = end - 1;
    return scan.raised.isEmpty() ? scan.lastFall : end;
  }

  private void take(EventCursor event, Scan scan) {
    if (event.clearsFlags()) {
      scan.raised.clear();
    }
    for (int i = 0; i < part.size(); i++) {
      Literal term = part.get(i);
      if (term.flag() == event.flag() && Key.of(term.key()).equals(event.key())) {
        scan.lastFall = scan.raised.get(i) && !event.raises() ? event.time() : scan.lastFall;
        scan.raised.set(i, event.raises());
      }
    }
  }
}
