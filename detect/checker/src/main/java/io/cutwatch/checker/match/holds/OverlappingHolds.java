package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.match.holds.KeyRows.CROWD;
import static io.cutwatch.checker.match.holds.KeyRows.KEY;
import static io.cutwatch.checker.match.holds.KeyRows.LAST_ENDED;
import static io.cutwatch.checker.match.holds.KeyRows.PREDECESSOR;
import static io.cutwatch.checker.match.holds.KeyRows.START;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.keys.ChainCover;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.OpenHolds;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table of a term with HOLDS. While a key's holds fit into too few chains for a match (see
 * {@link ChainCover}), they are only logged. Once it is crowded, all of them go into {@link
 * LaneTracks} too.
 */
final class OverlappingHolds extends HoldTable {
  /** With so many chains beyond the count, they are unlikely to rule out the next hold. */
  private static final int MANY_SPARE_CHAINS = 32;

  private final KeyIndex index;
  private final Newcomer newcomer;
  private final KeyRows row;
  private final EndedHolds ended;
  private final ChainCover chains;
  private final LaneTracks lanes;
  private final int count;

  /** With other terms, a key may stay far over the count. At so many chains, linking stops. */
  private final long chainsToUncover;

  /** By timeline: the time of the last restart or gap that was taken. */
  private long[] cleared = {};

  private long clearings;
  private int largestCrowd;

  // The crowd whose log is on its way into lanes. The links lead back, so they are first turned
  // round, and then back as each hold enters.
  private long entering;
  private long unturned;
  private long turned;
  private long entered;

  private boolean freeing;
  private long rowsCollected = Long.MAX_VALUE;

  private @Nullable Change arriving;

  // The latest hold that came after another process's, and that one's start and end.
  private @Nullable Change successor;
  private long successorEnd;
  private long missedStart;
  private long missedEnd;

  OverlappingHolds(Join.Context context, Atom atom, int ordinal) {
    super(context.watch(), atom, context.pattern().termOf(atom), ordinal);
    count = context.pattern().count(atom);
    boolean mayUncover = context.pattern().looseAtoms().size() > 1;
    chainsToUncover =
        mayUncover
            ? count + Math.max(count, run.thresholds().shortcuts().crowd() / 4L)
            : Long.MAX_VALUE;
    index =
        new KeyIndex(
            watch,
            new JoinPlan(context.pattern(), List.of()),
            new BitSet(),
            false,
            context.indexedThrough());
    newcomer = index.newcomer();
    row = new KeyRows(scratch, byKey, ChainCover.WORDS);
    ended = new EndedHolds(watch);
    chains = new ChainCover(watch, newcomer, scratch, new Open());
    lanes = new LaneTracks(this, index);
  }

  @Override
  long take(Change change) {
    boolean begins = HoldChanges.begins(change);
    if (!row.select(keyOf(change))) {
      if (!begins) {
        return NULL;
      }
      row.create(keyOf(change));
      chains.select(row.extra());
      chains.clear();
    }
    if (crowded.isSettled(row.get(CROWD))) {
      return NULL;
    }
    endCleared();
    if (begins) {
      return change.hasValue() || row.openHold(change) < 0 ? begin(change) : NULL;
    }
    for (int tail = row.openHold(change); tail >= 0; tail = row.openHold(change)) {
      if (row.get(CROWD) != NULL) {
        lanes.end(row.get(CROWD), change.process(), row.lane(tail), change.time());
      }
      end(tail, change.time(), watch.limits().deadlineOfEnd(change.wall()));
    }
    return NULL;
  }

  private long begin(Change change) {
    newcomer.arrive(change);
    arriving = change;
    long start = PackedPoint.of(change.timeline(), change.time());
    boolean isCovered = !crowded.isUncovered(row.get(CROWD));
    final boolean tooFew = isCovered && chains.add(count);
    int chainCount = isCovered ? chains.chains() : row.tails();
    if (chainCount - count >= MANY_SPARE_CHAINS) {
      largestCrowd = Math.max(largestCrowd, chainCount);
    }
    if (chainCount >= chainsToUncover && row.get(CROWD) != NULL) {
      crowded.uncover(row.get(CROWD));
    }
    int tail = row.addTail();
    row.set(tail, PREDECESSOR, isCovered ? chains.predecessor() : 0);
    row.set(tail, START, start);
    row.set(tail, KEY, KeyPrint.low(change.key()));
    row.open(tail, change.value());
    if (row.get(CROWD) != NULL) {
      row.setLane(tail, lanes.arrive(row.get(CROWD), start));
    }
    if (tooFew) {
      return NULL;
    }
    if (row.get(CROWD) == NULL) {
      entering = crowded.add(keyOf(change));
      unturned = row.get(LAST_ENDED);
      entered = EndedHolds.NONE;
      row.set(CROWD, entering);
    }
    return row.get(CROWD);
  }

  @Override
  int takeLargestCrowd() {
    int largest = largestCrowd;
    largestCrowd = 0;
    return largest;
  }

  private void end(int tail, long time, long deadline) {
    if (successor != null
        && successor.time() == row.startTime(tail)
        && successor.timeline() == row.timeline(tail)) {
      successorEnd = time;
    }
    if (missedStart == row.get(tail, START)) {
      missedEnd = time;
    }
    row.set(LAST_ENDED, ended.add(row.get(tail, START), time, row.get(LAST_ENDED)));
    if (count > 1 && !crowded.isUncovered(row.get(CROWD))) {
      chains.end(row.get(tail, START), time, row.get(tail, PREDECESSOR), deadline);
    }
    row.end(tail, time);
    row.removeTail(tail);
  }

  @Override
  void endAll(Change clearing) {
    if (clearing.timeline() >= cleared.length) {
      cleared = Arrays.copyOf(cleared, run.all().size());
    }
    cleared[clearing.timeline()] = clearing.time();
    clearings++;
    index.lowerAll(clearing, atom.flag(), track -> {});
  }

  /** A row learns of a restart or a gap only when it is next used. */
  private void endCleared() {
    chains.select(row.extra());
    if (row.get(CROWD) != NULL) {
      if (!crowded.noteClearings(row.get(CROWD), clearings)) {
        return;
      }
      watch.shard().effort().spend(row.tails());
    }
    for (int tail = row.tails() - 1; tail >= 0 && cleared.length > 0; tail--) {
      int timeline = row.timeline(tail);
      if (timeline < cleared.length && row.startTime(tail) < cleared[timeline]) {
        end(
            tail,
            HoldChanges.clearingAfter(run.numbered(timeline), row.startTime(tail)),
            newcomer.deadlineOfLife(row.get(tail, START)));
      }
    }
  }

  @Override
  boolean advance() {
    Effort effort = watch.shard().effort();
    while (entering != NULL && !effort.exhausted()) {
      if (ended.has(unturned)) {
        effort.spend(1);
        long older = ended.relink(unturned, turned);
        turned = unturned;
        unturned = older;
      } else if (ended.has(turned)) {
        long hold = ended.address(turned);
        long start = scratch.get(hold + EndedHolds.START);
        lanes.end(
            entering,
            run.numbered(PackedPoint.timeline(start)),
            lanes.begin(entering, start),
            scratch.get(hold + EndedHolds.END));
        long newer = ended.relink(turned, entered);
        entered = turned;
        turned = newer;
      } else {
        enterOpenHolds();
      }
    }
    return isIdle();
  }

  private void enterOpenHolds() {
    row.select(Key.of(crowded.key(entering)));
    IntStream.range(0, row.tails())
        .boxed()
        .sorted(Comparator.comparingLong(row::startTime))
        .forEachOrdered(tail -> row.setLane(tail, lanes.begin(entering, row.get(tail, START))));
    entering = NULL;
  }

  @Override
  boolean isIdle() {
    return entering == NULL;
  }

  @Override
  long crowdOf(Key key) {
    return row.select(key) ? row.get(CROWD) : NULL;
  }

  @Override
  public Map<Timeline, List<Lane>> of(String key) {
    return lanes.of(crowdOf(Key.of(key)), key);
  }

  @Override
  public boolean areFewerThan(int holds, String key, Newcomer start) {
    return isIdle() && lanes.areFewerThan(holds, crowdOf(Key.of(key)), start);
  }

  @Override
  int rowWords() {
    return KeyRows.WORDS + ChainCover.WORDS;
  }

  @Override
  void floorMoved() {
    index.collector().floorMoved();
    ended.floorMoved();
    freeing = true;
    rowsCollected = 0;
  }

  @Override
  boolean collectSome(long most) {
    freeing = freeing && ended.freeSome(most);
    for (long left = most; !freeing && left > 0 && rowsCollected < row.size(); left--) {
      if (row.selectNumbered(rowsCollected++) && !ended.has(row.get(LAST_ENDED))) {
        collectRow();
      }
    }
    return index.collector().collectSome(most) || rowsCollected < row.size();
  }

  private void collectRow() {
    endCleared();
    if (row.tails() == 0 && !ended.has(row.get(LAST_ENDED))) {
      if (row.get(CROWD) != NULL) {
        crowded.settle(row.get(CROWD));
      }
      row.free();
    }
  }

  /** Only the first that a hold is found to follow counts. */
  private void noteMiss(long start, long end) {
    if (arriving != null && PackedPoint.timeline(start) != arriving.timeline()) {
      successor = arriving;
      arriving = null;
      successorEnd = KeptInterval.OPEN;
      missedStart = start;
      missedEnd = end;
    }
  }

  @Override
  List<KeptInterval> lastMiss() {
    Change later = successor;
    if (later == null) {
      return List.of();
    }
    return List.of(
        kept(
            run.numbered(PackedPoint.timeline(missedStart)),
            PackedPoint.time(missedStart),
            missedEnd,
            later.key()),
        kept(later.process(), later.time(), successorEnd, later.key()));
  }

  private KeptInterval kept(Timeline process, long start, long end, Key key) {
    return new KeptInterval(process, Literal.spell(literalOn(process, key.text())), start, end);
  }

  @Override
  void save(Saver out) {
    super.save(out);
    index.save(out);
    row.save(out);
    chains.save(out);
    ended.save(out);
    lanes.save(out);
    out.put(cleared, cleared.length).put(entering).put(unturned).put(turned).put(entered);
    out.put(clearings);
  }

  @Override
  void load(Loader in) {
    super.load(in);
    index.load(in);
    row.load(in);
    chains.load(in);
    ended.load(in);
    lanes.load(in);
    cleared = in.nextLongs();
    entering = in.nextLong();
    unturned = in.nextLong();
    turned = in.nextLong();
    entered = in.nextLong();
    clearings = in.nextLong();
  }

  private final class Open implements OpenHolds {
    @Override
    public int count() {
      return row.tails();
    }

    @Override
    public void replacePredecessor(int timeline, long former, long other) {
      for (int tail = 0; tail < row.tails(); tail++) {
        if (row.timeline(tail) == timeline && row.get(tail, PREDECESSOR) == former) {
          row.set(tail, PREDECESSOR, other);
        }
      }
    }

    @Override
    public int excuse(LongPredicate start, LongConsumer predecessors) {
      int excused = 0;
      for (int tail = 0; tail < row.tails(); tail++) {
        if (start.test(row.get(tail, START))) {
          noteMiss(row.get(tail, START), KeptInterval.OPEN);
          if (row.get(tail, PREDECESSOR) != 0) {
            predecessors.accept(row.get(tail, PREDECESSOR));
            row.set(tail, PREDECESSOR, 0);
          }
          excused++;
        }
      }
      return excused;
    }

    @Override
    public void missed(long start, long end) {
      noteMiss(start, PackedPoint.time(end));
    }
  }
}
