package io.cutwatch.probe.spool;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampBoard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoardFileTest {
  private static final int DIRECT_STAMPS_IN_RING = BoardFile.RING_BYTES / 32;

  @TempDir private Path directory;

  @Test
  void onlyTheProbesOfOneRunAndSpoolShareABoard() {
    try (Probe sender = open("here", "tonight", "a");
        Probe neighbour = open("here", "tonight", "b");
        Probe ofAnotherRun = open("here", "last night", "b");
        Probe onAnotherHost = open("there", "tonight", "c")) {
      byte[] stamp = sender.stamp();
      sender.board().put(7, stamp);
      assertThat(neighbour.board().get(7)).isEqualTo(stamp);
      assertThat(neighbour.board().get(8)).isNull();
      assertThat(ofAnotherRun.board().get(7)).isNull();
      assertThat(onAnotherHost.board().get(7)).isNull();
    }
  }

  @Test
  void theNewestStampsStayAndTheOldestGo() {
    StampBoard board = board();
    int all = 3 * DIRECT_STAMPS_IN_RING;
    LongStream.range(0, all).forEach(id -> board.put(id, bytes(id, 16)));
    assertThat(LongStream.range(all - 10_000, all))
        .allSatisfy(id -> assertThat(board.get(id)).isEqualTo(bytes(id, 16)));
    assertThat(LongStream.range(all - 60_000, all).filter(id -> board.get(id) == null).count())
        .isLessThan(600);
    assertThat(LongStream.range(0, all - DIRECT_STAMPS_IN_RING - 1))
        .allMatch(id -> board.get(id) == null);
  }

  @Test
  void aStampThatWasPushedOutNeverPassesForOneThatWasNotPut() {
    StampBoard board = board();
    int all = 3 * DIRECT_STAMPS_IN_RING;
    LongStream.range(0, all).forEach(id -> board.put(id, bytes(id, 16)));
    long[] lost = LongStream.range(1, all).filter(id -> board.get(id) == null).toArray();
    assertThat(LongStream.of(lost)).anyMatch(id -> board.get(id - 1) != null);
    assertThat(LongStream.of(lost)).noneMatch(id -> board.wouldStillHave(id, id - 1));
    assertThat(board.wouldStillHave(all, all - 1)).isTrue();
    assertThat(board.wouldStillHave(all + 1, all)).isFalse();
  }

  @Test
  void aStampOfAnySizeMayLieAtTheRingsEnd() {
    StampBoard board = board();
    Random sizes = new Random(1);
    for (long id = 0; id < 500; id++) {
      byte[] stamp = bytes(id, id % 9 == 0 ? BoardFile.MOST_STAMP_BYTES : sizes.nextInt(60_000));
      board.put(id, stamp);
      assertThat(board.get(id)).isEqualTo(stamp);
    }
    board.put(-1, new byte[BoardFile.MOST_STAMP_BYTES + 1]);
    assertThat(board.get(-1)).isNull();
  }

  @Test
  void writersThatRaceToCreateAndFillItLoseNothing() throws Exception {
    int writers = 8;
    int each = 1000;
    CyclicBarrier together = new CyclicBarrier(writers);
    List<Callable<Object>> work =
        IntStream.range(0, writers)
            .<Callable<Object>>mapToObj(
                writer ->
                    () -> {
                      together.await();
                      StampBoard own = board();
                      together.await();
                      LongStream.range(writer * each, (writer + 1) * each)
                          .forEach(id -> own.put(id, bytes(id, 16)));
                      return own;
                    })
            .toList();
    ExecutorService threads = Executors.newCachedThreadPool();
    for (Future<Object> done : threads.invokeAll(work)) {
      done.get();
    }
    threads.shutdown();
    StampBoard reader = board();
    assertThat(LongStream.range(0, writers * each))
        .allSatisfy(id -> assertThat(reader.get(id)).isEqualTo(bytes(id, 16)));
    assertThat(PrivateFiles.list(directory, "", "")).containsExactly(file());
  }

  @Test
  void aRecordWithAnyByteOverwrittenIsMissing() throws IOException {
    StampBoard board = board();
    board.put(7, bytes(7, 16));
    try (var file = FileChannel.open(file(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer record =
          file.map(FileChannel.MapMode.READ_WRITE, file.size() - BoardFile.RING_BYTES, 32);
      for (int at = 0; at < record.limit(); at++) {
        record.put(at, (byte) ~record.get(at));
        assertThat(board.get(7)).as("with byte %d changed", at).isNull();
        record.put(at, (byte) ~record.get(at));
      }
    }
    assertThat(board.get(7)).isEqualTo(bytes(7, 16));
  }

  @Test
  void aFileOfRubbishHasNoStampsAndTakesNewOnes() throws IOException {
    board();
    Files.write(file(), bytes(1, (int) Files.size(file())));
    StampBoard board = board();
    assertThat(LongStream.range(0, 10_000)).allMatch(id -> board.get(id) == null);
    board.put(7, bytes(7, 16));
    assertThat(board.get(7)).isEqualTo(bytes(7, 16));
  }

  @Test
  void aFileThatCannotBeHadKeepsNothing() throws IOException {
    assertThat(BoardFile.openOrCreate(directory.resolve("gone/board"))).isSameAs(StampBoard.NONE);
    Files.createFile(file()); // As after a loss of power.
    assertThat(board()).isSameAs(StampBoard.NONE);
  }

  @Test
  void noneIsCreatedAfterTheFinish() throws IOException {
    Files.createFile(directory.resolve(SpoolRun.FINISHED_FILE));
    assertThat(board()).isSameAs(StampBoard.NONE);
    assertThat(file()).doesNotExist();
  }

  @Test
  void anInterruptedThreadOpensItAndStaysInterrupted() {
    Thread.currentThread().interrupt();
    StampBoard board = board();
    assertThat(Thread.interrupted()).isTrue();
    assertThat(board).isNotSameAs(StampBoard.NONE);
  }

  private Probe open(String host, String run, String process) {
    return Probe.builder(process).run(run).spool(directory.resolve(host)).open();
  }

  private Path file() {
    return directory.resolve(BoardFile.NAME);
  }

  private StampBoard board() {
    return BoardFile.openOrCreate(file());
  }

  private static byte[] bytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}
