package io.cutwatch.checker.longruns;

import static io.cutwatch.checker.longruns.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.ClockEntries;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.ScratchFile;
import io.cutwatch.checker.scratch.SpareMemory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every way of asking what a point has in its past agrees with the point's vector clock. */
class CausalityTest {
  private static final int QUESTIONS_PER_TICK = 25;

  private final MemoryPageFile pages = new MemoryPageFile();
  private SplittableRandom random;
  private List<Actor> actors;
  private Shipping shipping;
  private ScratchFile file;
  private RunIndex run;
  private Handoffs handoffs;
  private boolean hasGaps;
  private int provedNoes;

  static LongStream seeds() {
    return Seeds.first(12);
  }

  static LongStream fewSeeds() {
    return Seeds.first(6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAgreeWithVectorClocks(long seed) {
    check(seed, 0);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void droppedRecordsGiveNoWrongAnswer(long seed) {
    check(seed, 40);
  }

  private void check(long seed, int gaps) {
    hasGaps = gaps > 0;
    random = new SplittableRandom(~seed);
    var traffic = new Traffic(seed, Seeds.kind(seed), pick(random, 4, 20, 100), 40_000, 50, gaps);
    actors = traffic.actors;
    shipping = new Shipping(actors, seed, Seeds.mode(seed), 5, pick(random, 0, 3, 30));
    int oneRestoreIn = pick(random, 10, 50, 1_000);
    start(null);
    for (int[] lengths : traffic.ticks) {
      shipping.ship(lengths, run::offer, run::grew);
      readAndAsk();
      if (random.nextInt(oneRestoreIn) == 0) {
        start(file.snapshot(run::save).finishAndSync());
      }
    }
    shipping.shipAll(run::offer, run::grew);
    do {
      readAndAsk();
    } while (run.hasBacklog());
    assertThat(provedNoes).isPositive();
  }

  private void start(byte[] snapshot) {
    file = new ScratchFile(pages);
    Pager pager = file.newPager(1 << 16, new SpareMemory(0));
    long memoryBytes = pick(random, 1 << 16, 1 << 19, 32 << 20);
    if (snapshot == null) {
      run = new RunIndex(Base.START, shipping, pager.newScratch(), memoryBytes);
    } else {
      Loader in = new Loader(snapshot);
      assertThat(in.nextInt()).as("pagers").isOne();
      file.load(in);
      run = new RunIndex(Base.START, shipping, pager.scratch(0), memoryBytes);
      run.load(in);
      shipping.tellLengths(run::grew);
    }
    actors.forEach(actor -> run.timeline(actor.history()));
    handoffs = new Handoffs(run, new Effort(pager));
  }

  private void readAndAsk() {
    run.read(TaskRunner.INLINE);
    run.review(0);
    for (int i = 0; i < QUESTIONS_PER_TICK; i++) {
      Actor from = actors.get(random.nextInt(actors.size()));
      int read = from.positionAt(timeline(from).known());
      if (read > 0) {
        int back = random.nextInt(Math.min(read, pick(random, 1, 10, read)));
        Actor.Event point = from.events.get(read - 1 - back);
        for (int left = pick(random, 1, 3); left > 0; left--) {
          ask(
              from,
              point,
              actors.get((from.number + random.nextInt(1, actors.size())) % actors.size()));
        }
      }
    }
  }

  /** The hardest questions are about the times just around the clock's entry. */
  private void ask(Actor actor, Actor.Event point, Actor other) {
    Timeline from = timeline(actor);
    Timeline target = timeline(other);
    long time = point.time();
    long entry = point.clock()[other.number];
    long least = Math.max(1, entry + pick(random, 0, 0, 1, 1, -50, 50, -2_000));
    boolean truth = entry >= least;
    boolean pastIsRead =
        actors.stream().allMatch(each -> point.clock()[each.number] <= timeline(each).known());
    String question = actor.name() + " at " + time + " follows " + other.name() + " at " + least;
    if (run.landmarks().show(from.number(), time, target.number(), least)) {
      assertThat(truth).as("by a landmark, " + question).isTrue();
    }
    switch (random.nextInt(4)) {
      case 0 ->
          assertThat(handoffs.plainlyFollows(from, time, target, least))
              .as("plainly, " + question)
              .isIn(false, truth);
      case 1 ->
          assertThat(handoffs.follows(from, time, target, least))
              .as(question)
              .isIn(truth && pastIsRead && !hasGaps, truth);
      case 2 -> {
        Answer exact = truth ? Answer.YES : Answer.NO;
        Answer answer = handoffs.cones().of(from, time).contains(target, least);
        assertThat(answer)
            .as("by its cone, " + question)
            .isIn(exact, pastIsRead ? exact : Answer.LATE, hasGaps ? Answer.LOST : exact);
        provedNoes += answer == Answer.NO ? 1 : 0;
      }
      default -> {
        int exact = other.positionAt(entry);
        // A proof asks only where it has read all the events that the entry can count.
        if (exact <= other.positionAt(target.known())) {
          Cone past = handoffs.cones().of(from, time);
          long atMost = exact + (long) pick(random, 0, 1, 5, 1 << 20);
          assertThat(handoffs.clockEntries().find(past, time, target, atMost))
              .as("the entry for %s of %s at %d", other.name(), actor.name(), time)
              .isIn((long) exact, ClockEntries.UNKNOWN);
        }
      }
    }
  }

  private Timeline timeline(Actor actor) {
    return run.timeline(actor.history());
  }
}
