package io.cutwatch.checker.longruns;

import static io.cutwatch.checker.longruns.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The index gives back the records that were written, wherever it now keeps them. */
class IndexedRecordsTest {
  private Indexing index;

  static LongStream seeds() {
    return Seeds.first(16);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void recordsAreFoundAsTheyWereWritten(long seed) {
    index = new Indexing(seed, seed % 5 == 0 ? 40 : 0);
    index.play(
        () -> {
          for (int left = 10; left > 0; left--) {
            checkReceives(index.anyone());
            checkEvents(index.anyone());
          }
        });
    checkLastWords();
  }

  private void checkReceives(Actor actor) {
    Actor.Event event = index.anyEvent(actor);
    long through = event == null ? 0 : Math.max(0, event.time() - pick(index.random, 0, 1, 9));
    long after = Math.max(0, through - pick(index.random, 1, 30, 1_000, Integer.MAX_VALUE));
    long[] given = new long[index.actors.size()];
    long[] least = given.clone();
    long[] most = given.clone();
    index
        .timeline(actor)
        .forEachReceive(
            after,
            through,
            heard -> raise(given, PackedPoint.timeline(heard), PackedPoint.time(heard)));
    for (Actor.Receive receive : actor.receives) {
      if (receive.time() <= through) {
        raise(most, receive.sender(), receive.sentAt());
        raise(least, receive.sender(), receive.time() > after ? receive.sentAt() : 0);
      }
    }
    for (int sender = 0; sender < given.length; sender++) {
      assertThat(given[sender]).isBetween(least[sender], most[sender]);
    }
  }

  private static void raise(long[] times, int index, long time) {
    times[index] = Math.max(times[index], time);
  }

  private void checkEvents(Actor actor) {
    Actor.Event first = index.anyEvent(actor);
    if (first == null) {
      return;
    }
    Timeline timeline = index.timeline(actor);
    EventCursor cursor = EventCursor.after(timeline, first.time() - 1);
    int passed = actor.positionAt(first.time() - 1);
    for (int left = 20; left > 0 && passed < timeline.position(); left--, passed++) {
      Actor.Event event = actor.events.get(passed);
      assertThat(timeline.positionAt(event.time() - 1)).isEqualTo(passed);
      assertThat(timeline.timeAfter(passed)).isEqualTo(event.time());
      assertThat(timeline.noteAt(event.time())).isEqualTo(event.note());
      // An actor's wall clock goes on by one at each event.
      assertThat(timeline.wallAt(event.time())).isEqualTo(passed + 1);
      assertThat(cursor.hasNext()).isTrue();
      assertThat(cursor.time()).isEqualTo(event.time());
      assertThat(cursor.raises()).isEqualTo(event.raised());
      if (event.flag() != null && event.flag().startsWith("lock")) {
        assertThat("lock[" + cursor.key().text() + "]").isEqualTo(event.flag());
      }
      cursor.skip();
    }
    assertThat(cursor.hasNext()).isEqualTo(passed < timeline.position());
  }

  private void checkLastWords() {
    long[] last = new long[index.actors.size()];
    index.actors.forEach(a -> a.receives.forEach(r -> raise(last, r.sender(), r.sentAt())));
    for (int sender = 0; sender < last.length; sender++) {
      assertThat(index.run.frontier().lastHeard(sender)).isEqualTo(last[sender]);
      long hearer = index.run.frontier().lastHearer(sender);
      if (last[sender] > 0) {
        assertThat(index.actors.get(PackedPoint.timeline(hearer)).receives)
            .contains(new Actor.Receive(PackedPoint.time(hearer), sender, last[sender]));
      }
    }
  }
}
