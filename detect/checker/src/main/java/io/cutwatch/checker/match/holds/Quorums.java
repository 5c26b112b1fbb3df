package io.cutwatch.checker.match.holds;

import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.quotas.QuotaDecider;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.watch.AllBut;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Who has each key raised, for a term {@code AT MOST n flag@glob}. A start that follows the rises
 * of more than n of them completes no match. That takes a few questions, where a search would look
 * at every process of the glob.
 */
public final class Quorums implements QuotaDecider.Refutation {
  /** A key's row has no more holders, since each change goes through them. */
  private static final int MAX_HOLDERS = 16;

  // Words of a tail: the rise of the holder that it relieved, and of the one that that relieved; or
  // 0.
  private static final int RELIEVED = KeyRows.PREDECESSOR;
  private static final int RELIEVED_BEFORE = KeyRows.KEY;

  private final WatchContext watch;
  private final RunIndex run;
  private final Interest counted;
  private final Atom atom;
  private final int most;
  private final HashIndex byKey;
  private final KeyRows row;
  private final Prefetch prefetch;
  private final KeyIndex index;
  private final Newcomer newcomer;

  // The latest fall, and the rise that it ended if the row had that.
  private long lastFall;
  private long riseOfLastFall;

  private Quorums(Join.Context context, Atom atom, AllBut processes) {
    watch = context.watch();
    run = watch.run();
    counted =
        new Interest(
            atom.flag(),
            name ->
                processes.glob().matches(name)
                    && Objects.requireNonNull(run.roster()).contains(name),
            null);
    this.atom = atom;
    most = processes.count();
    Scratch scratch = watch.shard().scratch();
    byKey = new HashIndex(scratch);
    row = new KeyRows(scratch, byKey);
    prefetch = new Prefetch(scratch);
    index = context.index();
    newcomer = index.newcomer();
  }

  /** One for each such term that alone has its flag negated. */
  public static List<Quorums> of(Join.Context context) {
    Pattern pattern = context.pattern();
    List<Quorums> all = new ArrayList<>();
    for (Atom atom : pattern.looseAtoms()) {
      if (atom.negated()
          && pattern.termOf(atom).process() instanceof AllBut processes
          && processes.count() < MAX_HOLDERS
          && pattern.allAtoms().filter(each -> each.negated() && each.flag() == atom.flag()).count()
              == 1) {
        all.add(new Quorums(context, atom, processes));
      }
    }
    return all;
  }

  public void prefetch(List<Change> changes) {
    HoldTable.prefetch(prefetch, changes, byKey, KeyRows.WORDS);
  }

  /**
   * Call for every rise and fall, once the roster is known. Returns whether it is a fall that
   * completes no match.
   */
  public boolean take(Change change) {
    if (change.flag() != counted.flag() || !counted.covers(change.process())) {
      return false;
    }
    if (!row.select(change.key())) {
      row.create(change.key());
    }
    long rise = 0;
    long inherited = 0;
    for (int holder = row.tails() - 1; holder >= 0; holder--) {
      if (row.timeline(holder) == change.timeline()) {
        rise = row.get(holder, KeyRows.START);
        inherited = row.get(holder, RELIEVED);
        row.removeTail(holder);
      } else if (row.tails() == MAX_HOLDERS
          && !lastsUntilItsFall(run.numbered(row.timeline(holder)), row.startTime(holder))) {
        row.removeTail(holder);
      }
    }
    if (change.raises()) {
      if (row.tails() < MAX_HOLDERS) {
        int holder = row.addTail();
        row.set(holder, KeyRows.START, PackedPoint.of(change.timeline(), change.time()));
        row.set(holder, RELIEVED, 0);
      }
      return false;
    }
    lastFall = PackedPoint.of(change.timeline(), change.time());
    riseOfLastFall = rise;
    if (row.tails() == 0) {
      row.free();
      return false;
    }
    newcomer.arrive(change);
    handOver(change, rise, inherited);
    return followsEnough();
  }

  /** The latest holder has relieved one that fell after its rise. */
  private void handOver(Change fall, long rise, long inherited) {
    int latest = 0;
    for (int other = 1; other < row.tails(); other++) {
      latest = row.startTime(other) > row.startTime(latest) ? other : latest;
    }
    Timeline holder = run.numbered(row.timeline(latest));
    if (watch
        .handoffs()
        .plainlyFollows(fall.process(), fall.time(), holder, row.startTime(latest))) {
      row.set(latest, RELIEVED, rise);
      row.set(latest, RELIEVED_BEFORE, inherited);
    }
  }

  /** Whether the index's newcomer completes no match under this binding. */
  public boolean stands(Binding binding) {
    return row.select(Key.of(Objects.requireNonNull(binding.keyOf(atom)))) && followsEnough();
  }

  /** Under FOR, holders that came soon enough after a start rule it out too. */
  @Override
  public boolean refutes(Binding binding, long leastWall, boolean butTheNewcomer) {
    boolean hadOneMore = butTheNewcomer && newcomer.point() == lastFall && riseOfLastFall != 0;
    int lacking = hadOneMore && isInTime(riseOfLastFall, leastWall) ? most : most + 1;
    boolean isHeld = row.select(Key.of(Objects.requireNonNull(binding.keyOf(atom))));
    for (int holder = 0; isHeld && holder < row.tails(); holder++) {
      lacking -= isInTime(row.get(holder, KeyRows.START), leastWall) ? 1 : 0;
    }
    return lacking <= 0;
  }

  private boolean isInTime(long rise, long startWall) {
    Timeline process = run.numbered(PackedPoint.timeline(rise));
    return lastsUntilItsFall(process, PackedPoint.time(rise))
        && watch.limits().excludesEnd(process, PackedPoint.time(rise), startWall);
  }

  /** A no can take a long search, and mostly the others will do. */
  private boolean followsEnough() {
    return (row.tails() > most + 1 && followsEnough(true)) || followsEnough(false);
  }

  private boolean followsEnough(boolean plainly) {
    int lacking = most + 1;
    for (int holder = 0; lacking > 0 && holder + lacking <= row.tails(); holder++) {
      Timeline process = run.numbered(row.timeline(holder));
      long rise = row.startTime(holder);
      lacking -=
          lastsUntilItsFall(process, rise)
                  && (plainly
                      ? newcomer.plainlyFollows(row.get(holder, KeyRows.START))
                      : newcomer.excludes(process, rise) || followsOneRelievedBy(holder))
              ? 1
              : 0;
    }
    return lacking == 0;
  }

  /** A cut that has such a rise has that holder up, or else its fall and so the next one's rise. */
  private boolean followsOneRelievedBy(int holder) {
    long relieved = row.get(holder, RELIEVED);
    long before = row.get(holder, RELIEVED_BEFORE);
    return countsByItself(relieved)
        && (isBehindNewcomer(relieved) || (countsByItself(before) && isBehindNewcomer(before)));
  }

  private boolean isBehindNewcomer(long rise) {
    return watch
        .handoffs()
        .followsInTime(
            newcomer.process().number(),
            newcomer.start(),
            PackedPoint.timeline(rise),
            PackedPoint.time(rise));
  }

  private boolean countsByItself(long rise) {
    int timeline = PackedPoint.timeline(rise);
    return rise != 0
        && lastsUntilItsFall(run.numbered(timeline), PackedPoint.time(rise))
        && IntStream.range(0, row.tails()).noneMatch(holder -> row.timeline(holder) == timeline);
  }

  /**
   * The flag is also down on a namesake, after a restart, and perhaps after a death. One that has
   * yet to be taken is a newcomer of its own.
   */
  private boolean lastsUntilItsFall(Timeline process, long rise) {
    long through = index.through(process);
    return process.breaks().nextSplit(rise) > through
        && !(watch.limits().seesDeaths() && process.hasEnded() && through == process.known())
        && run.named(process.process()).size() == 1;
  }

  public void save(Saver out) {
    byKey.save(out);
    row.save(out);
  }

  public void load(Loader in) {
    byKey.load(in);
    row.load(in);
  }
}
