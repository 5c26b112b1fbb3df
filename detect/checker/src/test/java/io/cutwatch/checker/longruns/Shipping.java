package io.cutwatch.checker.longruns;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Confirms the actors' bytes host by host, and serves those that are confirmed. */
final class Shipping implements HistorySource {
  enum Mode {
    PAGES,
    LENGTHS,
    MIXED
  }

  interface Lengths {
    void grew(long history, long length, long aliveMicros);
  }

  private final List<Actor> actors;
  private final SplittableRandom random;
  private final Mode mode;
  private final int[] silentTicks;
  private final int mostTicksLate;
  private int[] confirmed = {};
  final LongAdder reads = new LongAdder();
  final LongAdder bytesRead = new LongAdder();

  /** With {@code mostTicksLate} above 0, hosts fall silent, and pieces may end within a record. */
  Shipping(List<Actor> actors, long seed, Mode mode, int hosts, int mostTicksLate) {
    this.actors = actors;
    this.mode = mode;
    this.mostTicksLate = mostTicksLate;
    random = new SplittableRandom(seed);
    silentTicks = new int[hosts];
  }

  /** Ships about as far as these lengths, from the hosts that are not silent. */
  void ship(int[] lengths, Consumer<Pieces> pages, Lengths news) {
    confirmed = Arrays.copyOf(confirmed, lengths.length);
    for (int host = 0; host < silentTicks.length; host++) {
      if (silentTicks[host] > 0) {
        silentTicks[host]--;
      } else if (mostTicksLate > 0 && random.nextInt(2 * mostTicksLate) == 0) {
        silentTicks[host] = random.nextInt(mostTicksLate);
      } else {
        ship(host, lengths, mostTicksLate > 0 ? random.nextInt(4) : 0, pages, news);
      }
    }
  }

  /** Ships all that has been written. */
  void shipAll(Consumer<Pieces> pages, Lengths news) {
    int[] lengths = actors.stream().mapToInt(Actor::length).toArray();
    confirmed = Arrays.copyOf(confirmed, lengths.length);
    for (int host = 0; host < silentTicks.length; host++) {
      ship(host, lengths, 0, pages, news);
    }
  }

  private void ship(int host, int[] lengths, int heldBack, Consumer<Pieces> pages, Lengths news) {
    int[] grown =
        IntStream.range(0, lengths.length)
            .filter(i -> i % silentTicks.length == host && lengths[i] - heldBack > confirmed[i])
            .toArray();
    int count = grown.length;
    var page =
        new Pieces(
            count,
            new long[count],
            new long[count],
            new int[count],
            new int[count],
            new long[count],
            new byte[Arrays.stream(grown).map(i -> lengths[i] - confirmed[i]).sum()]);
    for (int i = 0, at = 0; i < count; at += page.lengths()[i++]) {
      Actor actor = actors.get(grown[i]);
      page.histories()[i] = actor.history();
      page.offsets()[i] = confirmed[actor.number];
      page.starts()[i] = at;
      page.lengths()[i] = lengths[actor.number] - heldBack - confirmed[actor.number];
      actor.read(confirmed[actor.number], page.bytes(), at, page.lengths()[i]);
      confirmed[actor.number] += page.lengths()[i];
    }
    if (mode == Mode.PAGES || (mode == Mode.MIXED && random.nextBoolean())) {
      pages.accept(page);
    } else {
      Arrays.stream(grown).forEach(i -> news.grew(actors.get(i).history(), confirmed[i], 0));
    }
  }

  /** For one that has been restored. */
  void tellLengths(Lengths news) {
    for (int i = 0; i < confirmed.length; i++) {
      news.grew(actors.get(i).history(), confirmed[i], 0);
    }
  }

  RunFacts facts(boolean finished) {
    List<RunFacts.Listed> listed =
        actors.stream()
            .filter(actor -> finished)
            .map(actor -> new RunFacts.Listed(actor.history(), actor.name(), actor.length(), 0))
            .toList();
    List<String> roster = actors.stream().map(Actor::name).toList();
    return new RunFacts(finished ? 2 : 1, roster, finished, List.of(), listed, List.of());
  }

  @Override
  public void read(long history, long offset, byte[] into, int length) {
    reads.increment();
    bytesRead.add(length);
    int actor = (int) history - 1;
    assertThat(offset + length).as("the end of a read").isLessThanOrEqualTo(confirmed[actor]);
    actors.get(actor).read(offset, into, 0, length);
  }
}
