package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history is on other nodes, so each read that was not announced costs a round trip. */
class FarStoreTest {
  private static final int PROCESSES = 200;
  private static final int FEW = PROCESSES / 10;
  private static final long MEMORY_BYTES = 16 << 20;
  private static final WatchSpec ALL = new WatchSpec("all", "ALL idle@*", null);

  private final ScriptedRun run = new ScriptedRun();
  private final List<ScriptedProbe> processes =
      IntStream.range(0, PROCESSES).mapToObj(i -> run.open("p" + i)).toList();
  private final List<BitSet> fetched = processes.stream().map(each -> new BitSet()).toList();
  private final int[] shipped = new int[PROCESSES];
  private final Random random = new Random(1);
  private final Checker.Resources resources =
      new Checker.Resources(new FarStore(), run.scratch, MEMORY_BYTES);
  private int roundTrips;
  private boolean tellsOfWaits;

  FarStoreTest() {
    run.checker = Checker.at(Base.START, resources, run);
    run.goBy(run.clocks);
  }

  @Test
  void aCheckerThatStartsFromASnapshotDoesNotWaitForEachHistory() {
    run.checker.addWatch(ALL);
    playLive(30);
    byte[] snapshot = run.checker.snapshot().finishAndSync();
    emptyTheCache();
    nextPage();

    run.checker = Checker.restore(snapshot, Base.START, resources, run);
    run.goBy(run.clocks);
    tellLengths();
    playLive(3);

    assertThat(roundTrips).isLessThan(FEW);
    assertThatItStillDetects();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatHasMissedAPage(boolean stepsBeforeTheNext) {
    run.checker.addWatch(ALL);
    playLive(3);
    nextPage();
    tellLengths();
    if (stepsBeforeTheNext) {
      run.stepWithoutTime();
    }
    playLive(3);

    assertThat(roundTrips).isLessThan(FEW);
    assertThatItStillDetects();
  }

  @Test
  void aWatchThatGoesThroughOldHistoryWaitsOnlyAsItSetsOut() {
    run.checker.resize(2 << 20);
    playLive(200);
    emptyTheCache();

    run.checker.addWatch(ALL);
    run.settle();

    assertThat(roundTrips).isLessThan(PROCESSES + FEW);
    assertThatItStillDetects();
  }

  @Test
  void oldBlocksOfOneTimeAreFetchedTogetherOnceAFewHaveBeenWaitedFor() {
    tellsOfWaits = true;
    aWatchThatGoesThroughOldHistoryWaitsOnlyAsItSetsOut();

    assertThat(roundTrips).isLessThan(2 * FEW);
  }

  @Test
  void sayingHowFarItIsBehindReadsNothing() {
    run.checker.addWatch(ALL);
    run.checker.resize(1 << 20);
    playLive(100);
    run.checker.addWatch(new WatchSpec("late", "ALL idle@p*", null));
    run.stepWithoutTime();
    emptyTheCache();
    run.checker.resize(1 << 10);

    assertThat(run.checker.lagBytes()).isPositive();
    assertThat(roundTrips).isZero();
  }

  private void assertThatItStillDetects() {
    assertThat(run.detections).isEmpty();
    processes.forEach(process -> process.probe().flag("idle").set(true));
    offer(pageOfAllThatIsNew());
    run.settle();
    assertThat(run.detections).hasSize(1);
  }

  private void playLive(int pages) {
    for (int page = 0; page < pages; page++) {
      offer(nextPage());
      run.pass(10_000_000);
    }
  }

  /** A node has the latest pages in its cache. */
  private void offer(Pieces page) {
    for (int i = 0; i < PROCESSES; i++) {
      fetched.get(i).set((int) page.offsets()[i], shipped[i]);
    }
    run.checker.offer(page);
  }

  private void emptyTheCache() {
    fetched.forEach(BitSet::clear);
  }

  private void tellLengths() {
    processes.forEach(process -> run.checker.historyGrew(process.id(), process.length(), 0));
  }

  /** A token goes round, and only its holder is idle. Other messages go anywhere. */
  private Pieces nextPage() {
    for (int turn = 0; turn < 5 * PROCESSES; turn++) {
      ScriptedProbe holder = processes.get(turn % PROCESSES);
      holder.probe().flag("idle").set(true);
      holder.probe().flag("idle").set(false);
      ScriptedRun.send(holder, processes.get((turn + 1) % PROCESSES));
      for (int message = 0; message < 10; message++) {
        ScriptedRun.send(processes.get(random.nextInt(PROCESSES)), holder);
      }
    }
    return pageOfAllThatIsNew();
  }

  private Pieces pageOfAllThatIsNew() {
    long[] offsets = IntStream.of(shipped).asLongStream().toArray();
    int[] starts = new int[PROCESSES];
    int[] lengths = new int[PROCESSES];
    var bytes = new ByteArrayOutputStream();
    for (int i = 0; i < PROCESSES; i++) {
      starts[i] = bytes.size();
      lengths[i] = (int) processes.get(i).length() - shipped[i];
      bytes.write(processes.get(i).bytes(), shipped[i], lengths[i]);
      shipped[i] += lengths[i];
    }
    long[] ids = processes.stream().mapToLong(ScriptedProbe::id).toArray();
    return new Pieces(
        PROCESSES, ids, offsets, starts, lengths, new long[PROCESSES], bytes.toByteArray());
  }

  private final class FarStore implements HistorySource {
    @Override
    public void read(long history, long offset, byte[] into, int length) {
      int place = (int) history - 1;
      roundTrips += fetched.get(place).nextClearBit((int) offset) < offset + length ? 1 : 0;
      prefetch(history, offset, length);
      System.arraycopy(processes.get(place).bytes(), (int) offset, into, 0, length);
    }

    @Override
    public long longWaits() {
      return tellsOfWaits ? roundTrips : 0;
    }

    @Override
    public void prefetch(long history, long offset, int length) {
      assertThat(offset + length).isLessThanOrEqualTo(shipped[(int) history - 1]);
      fetched.get((int) history - 1).set((int) offset, (int) offset + length);
    }
  }
}
