package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.quotas.Lanes;
import io.cutwatch.checker.match.quotas.QuotaDecider;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.match.variables.Outset;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the instances of a watch with holds, in place of a join. The key of one term with holds,
 * the <em>lead</em>, has every variable. So the instances that can have a match are that term's
 * crowded keys.
 */
public final class HoldProposer {
  private final WatchContext watch;
  private final Pattern pattern;
  private final Share share;
  private final Newcomer newcomer;
  private final List<HoldTable> tables = new ArrayList<>();
  private final List<Interest> interests = new ArrayList<>();
  private final HoldTable lead;
  private final boolean ordersKeys;
  private final QuotaDecider decider;
  private final List<Atom> others = new ArrayList<>();
  private final BitSet otherFlags = new BitSet();

  /** A hold that is to be proposed once its table is idle. */
  private record Due(int table, long crowd, SweepPosition start, Timeline holder) {}

  private final Queue<Due> due = new ArrayDeque<>();

  // After a start that names no instance: the lead's next key to propose, and from where.
  private long unproposed;
  private SweepPosition unproposedFrom = SweepPosition.FIRST;

  public HoldProposer(Join.Context context, Outset outset, List<Quorums> quorums) {
    watch = context.watch();
    pattern = context.pattern();
    share = new Share(watch, pattern);
    newcomer = context.index().newcomer();
    ordersKeys =
        IntStream.range(0, pattern.variables().size()).anyMatch(pattern.constraints()::isOrdered);
    Map<Integer, Lanes> byQuota = new HashMap<>();
    for (int quota = 0; quota < pattern.looseAtoms().size(); quota++) {
      Atom atom = pattern.looseAtoms().get(quota);
      Term term = pattern.termOf(atom);
      if (term.countsHolds()) {
        HoldTable table =
            term.isTwice()
                ? new BegunHolds(context, atom, tables.size())
                : new OverlappingHolds(context, atom, tables.size());
        tables.add(table);
        interests.add(new Interest(atom.flag(), term::appliesTo, null));
        byQuota.put(quota, table);
      } else {
        others.add(atom);
        otherFlags.set(atom.flag());
      }
    }
    lead =
        tables.stream()
            .filter(table -> bindsAll(table.atom))
            .max(Comparator.comparingInt(table -> pattern.count(table.atom)))
            .orElseThrow();
    decider = new QuotaDecider(context, outset, byQuota, quorums);
  }

  public QuotaDecider decider() {
    return decider;
  }

  private boolean bindsAll(Atom atom) {
    return Long.bitCount(pattern.variablesOf(atom)) == pattern.variables().size();
  }

  public void prefetch(List<Change> changes) {
    lead.prefetch(changes);
  }

  /**
   * Returns whether no other term needs the change. Then call {@link #advance} until it is true.
   */
  public boolean take(Change change) {
    for (int i = 0; i < tables.size(); i++) {
      HoldTable table = tables.get(i);
      if (change.clearsFlags()) {
        table.endAll(change);
      } else if (isFor(i, change)) {
        if (ordersKeys) {
          checkNumbers(table.atom, change);
        }
        long crowd = table.take(change);
        if (crowd != NULL) {
          due.add(
              new Due(i, crowd, new SweepPosition(change.wall(), change.time()), change.process()));
        }
      }
    }
    return !change.clearsFlags() && !otherFlags.get(change.flag());
  }

  /** A key that has no whole number where the watch compares one is a gap. */
  private void checkNumbers(Atom atom, Change change) {
    Term term = pattern.termOf(atom);
    if (!change.raises() && !term.isTwice()) {
      watch.keyGaps().fell(change.process(), change.flag(), change.key(), change.wall());
    } else if (change.raises()
        && change.key().wordCount() > 0
        && term.key() != null
        && pattern.shapeOf(atom).lacksOnlyANumber(change.key(), pattern.constraints())) {
      watch.keyGaps().rose(change.process(), change.flag(), change.key().text(), change.time());
    }
  }

  private boolean isFor(int table, Change change) {
    return interests.get(table).flag() == change.flag()
        && interests.get(table).covers(change.process())
        && !(tables.get(table).term.key() instanceof Name name
            && !name.text().equals(change.key().text()));
  }

  /**
   * An interval of another term may start with this change, or with any other event if the flag is
   * none of theirs.
   */
  public void started(int flag, String key, Timeline process, long time) {
    if (lead.crowded.first() == NULL) {
      return;
    }
    SweepPosition start = SweepPosition.inCount(process, time);
    boolean forAll = flag == Atom.EXISTS;
    for (Atom atom : others) {
      if (atom.flag() == flag && pattern.admits(atom, process)) {
        if (bindsAll(atom)) {
          propose(atom, key, start, process, false);
        } else {
          forAll = true;
        }
      }
    }
    if (forAll) {
      proposeAll(start);
    }
  }

  private void proposeAll(SweepPosition start) {
    unproposedFrom = unproposed == NULL || start.isBefore(unproposedFrom) ? start : unproposedFrom;
    unproposed = lead.crowded.first();
  }

  /** Returns false if the effort ran out first. */
  public boolean advance() {
    for (int i = 0; i < tables.size(); i++) {
      if (!tables.get(i).advance()) {
        return false;
      }
      if (tables.get(i).mayRelease()) {
        tables.get(i).release();
        proposeAll(SweepPosition.FIRST);
      }
    }
    for (Due hold = due.poll(); hold != null; hold = due.poll()) {
      HoldTable table = tables.get(hold.table);
      if (!bindsAll(table.atom)) {
        proposeAll(hold.start);
      } else if (propose(
          table.atom,
          table.crowded.key(hold.crowd),
          hold.start,
          hold.holder,
          !table.crowded.isUncovered(hold.crowd))) {
        table.crowded.settle(hold.crowd);
      }
    }
    for (;
        unproposed != NULL && !watch.shard().effort().exhausted();
        unproposed = lead.crowded.after(unproposed)) {
      if (propose(lead.atom, lead.crowded.key(unproposed), unproposedFrom, null, false)) {
        lead.crowded.settle(unproposed);
      }
    }
    return unproposed == NULL;
  }

  /** Returns whether the key needs no further proposal. */
  private boolean propose(
      Atom atom, String key, SweepPosition start, @Nullable Timeline starter, boolean isCounted) {
    Binding binding = bind(atom, key);
    if (binding == null) {
      return true;
    }
    if (starter != null) {
      newcomer.arrive(starter, start.time());
    }
    var instance = new Instance(pattern, binding);
    return !share.owns(instance, binding)
        || (lead.crowdOf(Key.of(Objects.requireNonNull(binding.keyOf(lead.atom)))) != NULL
            && (starter == null
                ? decider.propose(instance, binding, start)
                : decider.propose(instance, binding, isCounted)));
  }

  private @Nullable Binding bind(Atom atom, String key) {
    var binding = new Binding(pattern);
    boolean fits =
        atom.keyVariable() == Atom.NO_VARIABLE
            ? atom.key().equals(key)
            : binding.bindText(atom.keyVariable(), key);
    return fits ? binding : null;
  }

  /** The sum of {@link HoldTable#takeLargestCrowd}. */
  public long takeLargestCrowd() {
    long holds = 0;
    for (HoldTable table : tables) {
      holds += table.takeLargestCrowd();
    }
    return holds;
  }

  public boolean isIdle() {
    return due.isEmpty()
        && unproposed == NULL
        && tables.stream().allMatch(table -> table.isIdle() && !table.mayRelease());
  }

  public void floorMoved() {
    tables.forEach(HoldTable::floorMoved);
  }

  public boolean collectSome(long most) {
    boolean more = false;
    for (HoldTable table : tables) {
      more |= table.collectSome(most);
    }
    return more;
  }

  public List<KeptInterval> lastMiss() {
    return lead.lastMiss();
  }

  public void save(Saver out) {
    tables.forEach(table -> table.save(out));
    out.put(unproposed).put(unproposedFrom.wall()).put(unproposedFrom.time()).put(due.size());
    for (Due hold : due) {
      out.put(hold.table).put(hold.crowd).put(hold.start.wall()).put(hold.start.time());
      out.put(hold.holder.number());
    }
  }

  public void load(Loader in) {
    tables.forEach(table -> table.load(in));
    unproposed = in.nextLong();
    unproposedFrom = new SweepPosition(in.nextLong(), in.nextLong());
    for (int left = in.nextInt(); left > 0; left--) {
      due.add(
          new Due(
              in.nextInt(),
              in.nextLong(),
              new SweepPosition(in.nextLong(), in.nextLong()),
              watch.run().numbered(in.nextInt())));
    }
  }
}
