package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryDecoder.INCOMPLETE;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a history's part of a base says of its flags. It is all that forgetting a process loses. */
public final class Remnant {
  private record Change(FlagKind flag, String key, boolean raises) {}

  private record Declared(String flag, long shape) {}

  private record PartsOfKeys(String flag, int count) {}

  private final List<Change> changes = new ArrayList<>();
  private final Set<Change> stillRaised = new HashSet<>();
  private final Map<String, Long> raisedTwice = new HashMap<>();
  private final Set<Object> traits = new HashSet<>();
  private final List<String> flags;
  private final long[] omitted;
  private final PartCounts partCounts;
  private long lives;

  public Remnant(Base base, long history) {
    omitted = base.omittedChanges(history);
    partCounts = base.partCounts(history);
    Replay replay = Replay.of(base.prelude(history));
    for (int type = replay.next(); type != INCOMPLETE; type = replay.next()) {
      take(type, replay);
      replay.skipReceives(new BitSet());
    }
    flags = replay.flags;
    for (int kind = 0; 2 * kind < omitted.length; kind++) {
      if (omitted[2 * kind] > 0) {
        traits.add(replay.flagOf(kind));
      }
    }
    partCounts
        .byFlag()
        .forEach(
            (flag, bits) ->
                BitSet.valueOf(new long[] {bits}).stream()
                    .forEach(count -> traits.add(new PartsOfKeys(flag, count))));
  }

  private void take(int type, Replay replay) {
    long argument = replay.record.argument();
    if (type == HistoryFormat.OPEN) {
      lives += (argument & HistoryFormat.OPEN_UNBORN) == 0 ? 1 : 0;
    } else if (type == HistoryFormat.RESTART) {
      lives += argument == HistoryFormat.RESTART_UNBORN ? 0 : 1;
      stillRaised.clear();
    } else if (type == HistoryFormat.FLAG) {
      traits.add(new Declared(replay.record.text(), argument));
    } else if (type == HistoryFormat.RAISED_TWICE) {
      raisedTwice.merge(replay.flags.get((int) argument), replay.record.count(), Long::sum);
    } else if (replay.isChange() && !replay.isOfAFurtherHold()) {
      changes.add(new Change(replay.flag(), replay.key(), replay.raises()));
      var rise = new Change(replay.flag(), replay.key(), true);
      if (replay.raises()) {
        stillRaised.add(rise);
        traits.add(replay.flag());
      } else {
        stillRaised.remove(rise);
      }
    }
  }

  /**
   * What a watch may ask of a run as a whole: the flags that were declared, those that were raised,
   * and how many parts their keys had.
   */
  public Set<Object> traits() {
    return traits;
  }

  /** Whether its process left a flag of this name true, or a gauge with a value. */
  public boolean leftRaised(String flag) {
    return stillRaised.stream().anyMatch(rise -> rise.flag.name().equals(flag));
  }

  public boolean hasRaised(Term term) {
    return traits.contains(FlagKind.of(term));
  }

  /** For a term whose key has parts. */
  public PartsSeen partsSeen(Term term) {
    return partCounts.against(term);
  }

  /** What a checker counts for a recorded term by reading it. The history must have no gap. */
  Forgotten.Totals totalsOf(Term term) {
    long twice = raisedTwice.getOrDefault(term.flag(), 0L);
    if (term.once() && term.negated()) {
      return new Forgotten.Totals(1, twice);
    }
    FlagKind kind = FlagKind.of(term);
    long held =
        changes.stream()
            .filter(change -> change.flag.equals(kind) && change.raises != term.negated())
            .filter(
                each -> !term.selectsKeys() || term.isAbout(new FlagName(term.flag(), each.key)))
            .count();
    // For a term that selects keys, the base has those as uncounted.
    for (int flag = 0; flag < flags.size() && !term.selectsKeys(); flag++) {
      int index = Base.indexOfChanges(flag, kind.keyed(), !term.negated());
      held += index < omitted.length && flags.get(flag).equals(term.flag()) ? omitted[index] : 0;
    }
    return new Forgotten.Totals(held + (term.negated() ? lives : 0), twice);
  }
}
