package io.cutwatch.checker.longruns;

import static io.cutwatch.checker.longruns.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.ClockEntries;
import io.cutwatch.checker.causality.ClockSweep;
import io.cutwatch.checker.causality.CommonCauses;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every way of asking what a point has in its past agrees with the point's vector clock. */
class CausalityTest {
  private static final int QUESTIONS_PER_LOOK = 25;

  private Indexing index;
  private SplittableRandom random;
  private List<Actor> actors;
  private boolean hasGaps;
  private int provedNoes;

  static LongStream seeds() {
    return Seeds.first(24);
  }

  static LongStream fewSeeds() {
    return Seeds.first(12);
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
    index = new Indexing(seed, gaps);
    random = index.random;
    actors = index.actors;
    index.play(this::look);
    assertThat(provedNoes).isPositive();
  }

  private void look() {
    for (int i = 0; i < QUESTIONS_PER_LOOK; i++) {
      Actor from = index.anyone();
      Actor.Event point = index.anyEvent(from);
      for (int left = pick(random, 1, 3); left > 0 && point != null; left--) {
        ask(from, point, another(from));
      }
    }
    if (random.nextInt(5) == 0) {
      sweep();
    }
    actors.stream().limit(8).forEach(this::seekCommonCause);
  }

  /** The hardest crowd is the latest of some processes' times that a point follows. */
  private void seekCommonCause(Actor actor) {
    int read = actor.positionAt(timeline(actor).known());
    Actor.Event event = read == 0 ? null : actor.events.get(read - 1);
    if (event == null || hasGaps || !isPastRead(event)) {
      return;
    }
    var points = new LongArrayList();
    actors.stream()
        .filter(other -> event.clock()[other.number] > 0)
        .limit(2 + read % 16)
        .forEach(
            other -> points.addLong(PackedPoint.of(other.number, event.clock()[other.number])));
    if (!points.isEmpty()) {
      long later = PackedPoint.of(actor.number, event.time());
      long cause = new CommonCauses(index.run, index.effort, index.handoffs).between(points, later);
      assertThat(points).allMatch(point -> hasInItsCone(cause, point));
      assertThat(hasInItsCone(later, cause)).isTrue();
    }
  }

  private boolean hasInItsCone(long later, long earlier) {
    Cone past = index.handoffs.cones().create();
    past.add(index.run.numbered(PackedPoint.timeline(later)), PackedPoint.time(later));
    return past.reaches(
        index.run.numbered(PackedPoint.timeline(earlier)), PackedPoint.time(earlier));
  }

  private Actor another(Actor actor) {
    return actors.get((actor.number + random.nextInt(1, actors.size())) % actors.size());
  }

  private void sweep() {
    List<Actor> members = actors.subList(0, Math.min(actors.size(), 8));
    List<Actor.Event> starts = members.stream().map(index::anyEvent).toList();
    if (starts.contains(null) || !timeline(members.get(0)).isDirect()) {
      return;
    }
    var sweep =
        new ClockSweep(index.run, index.effort, members.stream().map(this::timeline).toList());
    members.forEach(member -> sweep.addStart(member.number, starts.get(member.number).time()));
    index.effort.allow(Integer.MAX_VALUE);
    for (int turns = 1; !sweep.advance(); turns++) {
      assertThat(turns).isLessThan(100);
      index.effort.allow(Integer.MAX_VALUE);
    }
    for (int i = 0; i < members.size(); i++) {
      for (Actor other : members) {
        if (other.number != i && sweep.mayBeLater(i, other.number)) {
          assertThat(hasGaps || !isPastRead(starts.get(i))).isTrue();
        } else if (other.number != i) {
          // As with an entry below, it can count only the events that have been read.
          long entry = Math.min(starts.get(i).clock()[other.number], timeline(other).known());
          assertThat(sweep.position(i, other.number)).isEqualTo(other.positionAt(entry));
        }
      }
    }
  }

  private boolean isPastRead(Actor.Event point) {
    return actors.stream().allMatch(each -> point.clock()[each.number] <= timeline(each).known());
  }

  /** The hardest questions are about the times just around the clock's entry. */
  private void ask(Actor actor, Actor.Event point, Actor other) {
    Timeline from = timeline(actor);
    Timeline target = timeline(other);
    long time = point.time();
    long entry = point.clock()[other.number];
    long least = Math.max(1, entry + pick(random, 0, 0, 1, 1, -50, 50, -2_000));
    boolean truth = entry >= least;
    boolean pastIsRead = isPastRead(point);
    Handoffs handoffs = index.handoffs;
    String question = actor.name() + " at " + time + " follows " + other.name() + " at " + least;
    if (handoffs.isKnown(from.number(), time, target.number(), least)) {
      assertThat(truth).as("with no search, " + question).isTrue();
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
    return index.timeline(actor);
  }
}
