package io.cutwatch.checker.lane;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.IndexedCone;
import io.cutwatch.checker.causality.Stretches;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Topic;
import io.cutwatch.checker.scratch.Loader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cone in a lane. It searches as an {@link IndexedCone} does, but in rounds: the newest stretches
 * go to the nodes that hold them, which scan them side by side and send back only the latest time
 * that they heard from each sender.
 */
final class AskedCone implements Cone {
  /** Most causes are near. Rounds then grow, so that even a whole run takes few of them. */
  private static final int FIRST_ROUND = 16;

  private static final int LARGEST_ROUND = 1 << 14;

  /** A few stretches are scanned far back, many only a little. The rest comes in later rounds. */
  private static final int RECORDS_PER_ROUND = 4096;

  private static final int LEAST_RECORDS = 128;

  /** A stretch in the cone whose records had not arrived. */
  private record Shortfall(Timeline timeline, long after, long through, boolean unread) {}

  private final LaneIndex run;
  private final Asker asker;
  private final Stretches unscanned = new Stretches();
  private final List<Shortfall> shortfalls = new ArrayList<>();
  private final IntArrayList further = new IntArrayList();

  /** For each timeline, its latest time found in the cone, and the latest queued for scanning. */
  private final Long2LongHashMap reached = new Long2LongHashMap(0);

  private final Long2LongHashMap queued = new Long2LongHashMap(0);
  private final BitSet pointsOn = new BitSet();
  private long newestPoint;
  private int roundSize = FIRST_ROUND;

  /** Anything before this time may be in the cone, by way of records that a spool dropped. */
  private long droppedBefore;

  private @Nullable Timeline awaited;

  AskedCone(LaneIndex run, Asker asker) {
    this.run = run;
    this.asker = asker;
  }

  @Override
  public void clear() {
    reached.clear();
    queued.clear();
    pointsOn.clear();
    unscanned.clear();
    shortfalls.clear();
    newestPoint = 0;
    droppedBefore = 0;
  }

  @Override
  public boolean isCluttered() {
    return unscanned.size() + shortfalls.size() > 4 * run.all().size() + 1024;
  }

  @Override
  public void add(Timeline timeline, long time) {
    if (time > newestPoint) {
      newestPoint = time;
      roundSize = FIRST_ROUND;
    }
    pointsOn.set(timeline.number());
    reach(timeline.number(), time);
    enqueue(timeline.number(), time);
  }

  @Override
  public boolean reaches(Timeline timeline, long time) {
    resumeShortfalls();
    while (reached(timeline) < time && unscanned.topNewest() > time) {
      roundSize = Math.max(roundSize, pointsOn.cardinality());
      scanRound(time, found -> {});
    }
    return reached(timeline) >= time;
  }

  @Override
  public Answer contains(Timeline timeline, long time) {
    if (reaches(timeline, time)) {
      return Answer.YES;
    }
    Answer answer = droppedBefore > time ? Answer.LOST : Answer.NO;
    for (int i = 0; i < shortfalls.size() && answer != Answer.LOST; i++) {
      Shortfall missing = shortfalls.get(i);
      if (missing.through > time) {
        answer = missing.timeline.isSpent() && !missing.unread ? Answer.LOST : Answer.LATE;
        awaited = missing.timeline;
        run.await(missing.timeline);
      }
    }
    return answer;
  }

  @Override
  public boolean explore(LongConsumer found) {
    resumeShortfalls();
    boolean any = unscanned.topNewest() > 0;
    if (any) {
      scanRound(0, found);
    }
    return any;
  }

  @Override
  public @Nullable Timeline awaited() {
    return awaited;
  }

  @Override
  public long reached(Timeline timeline) {
    return reached.get(timeline.number());
  }

  @Override
  public List<Timeline> complete() {
    resumeShortfalls();
    while (unscanned.topNewest() > 0) {
      scanRound(0, found -> {});
    }
    List<Timeline> timelines =
        reached.keySet().stream().map(number -> run.numbered(number.intValue())).toList();
    // The caller goes by what the lane knows of them.
    timelines.stream().filter(each -> reached(each) > each.known()).forEach(run::await);
    return timelines;
  }

  @Override
  public void retryMissing() {
    shortfalls.forEach(each -> unscanned.add(each.timeline.number(), each.after, each.through));
    shortfalls.clear();
  }

  private void resumeShortfalls() {
    shortfalls.removeIf(
        missing -> {
          Timeline timeline = missing.timeline;
          boolean due = timeline.known() > missing.after || (missing.unread && timeline.isSpent());
          if (due) {
            unscanned.add(timeline.number(), missing.after, missing.through);
          }
          return due;
        });
  }

  private boolean reach(int timeline, long time) {
    boolean later = time > reached.get(timeline);
    if (later) {
      reached.put(timeline, time);
    }
    return later;
  }

  private void enqueue(int timeline, long time) {
    long before = queued.get(timeline);
    if (time > before) {
      unscanned.add(timeline, before, time);
      queued.put(timeline, time);
    }
  }

  @Override
  public boolean searchesInRounds() {
    return true;
  }

  @Override
  public boolean startSearch(long floor) {
    resumeShortfalls();
    boolean any = unscanned.topNewest() > floor;
    if (any) {
      startRound(floor, found -> {});
    }
    return any;
  }

  @Override
  public void endSearch() {
    asker.await();
    // Several nodes may have heard from one sender, and that makes one stretch.
    further.forEachInt(timeline -> enqueue(timeline, reached.get(timeline)));
    further.clear();
  }

  private void scanRound(long floor, LongConsumer found) {
    startRound(floor, found);
    endSearch();
  }

  private void startRound(long floor, LongConsumer found) {
    List<Question> round = new ArrayList<>();
    int records =
        Math.max(LEAST_RECORDS, RECORDS_PER_ROUND / (4 + Math.min(roundSize, unscanned.size())));
    for (; round.size() < roundSize && unscanned.topNewest() > floor; unscanned.removeTop()) {
      Timeline timeline = run.numbered(unscanned.topTimeline());
      long after = unscanned.topAfter();
      long through = unscanned.topNewest();
      Question.Reader reader = (in, translation) -> scanned(timeline, after, through, in);
      round.add(new Question(timeline, through, reader, after - floor, through - floor, records));
    }
    roundSize = Math.min(LARGEST_ROUND, 2 * roundSize);
    asker.send(
        Topic.SCAN,
        floor,
        round,
        (word, direct) -> {
          if (reach(Heard.timeline(word), Heard.time(word))) {
            found.accept(word);
            if (direct) {
              further.addInt(Heard.timeline(word));
            }
          }
        });
  }

  private void scanned(Timeline timeline, long after, long through, Loader in) {
    long rest = after + in.nextLong();
    long readThrough = through - in.nextLong();
    boolean unread = in.nextBoolean();
    droppedBefore = Math.max(droppedBefore, in.nextLong());
    if (rest > after) {
      unscanned.add(timeline.number(), after, rest);
    }
    if (readThrough < through) {
      shortfalls.add(new Shortfall(timeline, readThrough, through, unread));
    }
  }
}
