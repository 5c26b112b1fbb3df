package io.cutwatch.agent.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramesTest {
  /** A writer and a reader, with a kernel between them that divides the stream anywhere. */
  private static final class Pipe
      implements FrameReader.Kernel, FrameReader.Listener, FrameWriter.Stamps {
    final Random random;
    final byte[] token = new byte[Frames.TOKEN_BYTES];
    final ArrayDeque<Byte> kernel = new ArrayDeque<>();
    final List<Byte> sent = new ArrayList<>();

    /**
     * For each byte that has been written, the stamp that it went under, or 0 before the frames.
     */
    final List<Integer> stampOfByte = new ArrayList<>();

    final FrameReader reader = new FrameReader(this, this);
    int taken;
    int committed;
    int heard;
    int raw;
    int received;
    boolean isWithdrawn;
    IOException failure;

    Pipe(int seed) {
      random = new Random(seed);
      random.nextBytes(token);
    }

    int size() {
      return 1 + random.nextInt(1 << random.nextInt(12));
    }

    void write(FrameWriter writer) throws IOException {
      byte[] bytes = new byte[size()];
      random.nextBytes(bytes);
      int before = sent.size();
      long count =
          writer.write(
              (head, skip, length) -> {
                int whole = head.remaining() + (int) length;
                int room = random.nextBoolean() ? whole : Math.min(whole, size() - 1);
                for (int i = 0; i < room; i++) {
                  int inPayload = i - head.remaining();
                  kernel.add(
                      inPayload < 0
                          ? head.get(head.position() + i)
                          : bytes[(int) skip + inPayload]);
                  if (inPayload >= 0) {
                    sent.add(bytes[(int) skip + inPayload]);
                    stampOfByte.add(writer.isInFrame() ? committed : taken);
                  }
                }
                return room;
              },
              bytes.length);
      assertThat(count).isEqualTo(sent.size() - before);
    }

    void writeRaw(byte... bytes) {
      for (byte each : bytes) {
        kernel.add(each);
        sent.add(each);
        stampOfByte.add(0);
      }
    }

    /** A read must give all that it could have given without frames. */
    void readAndCheck() throws IOException {
      ByteBuffer into = ByteBuffer.allocateDirect(3 + size()).position(3);
      int expected = Math.min(into.remaining(), sent.size() - received);
      assertThat(reader.read(into, true)).isEqualTo(expected);
      for (int i = 0; i < expected; i++) {
        assertThat(into.get(3 + i)).isEqualTo(sent.get(received++));
      }
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      if (kernel.isEmpty() && failure != null) {
        IOException once = failure;
        failure = null;
        throw once;
      }
      int count = Math.min(into.remaining(), kernel.size());
      for (int i = 0; i < count; i++) {
        into.put(into.position() + i, kernel.remove());
      }
      return count;
    }

    @Override
    public int available() {
      return kernel.size() + (failure == null ? 0 : 1);
    }

    @Override
    public void readRaw(int count) {
      raw += count;
    }

    @Override
    public void readFramed(ByteBuffer stamp, int hops) {
      int length = stamp.remaining();
      heard = stamp.getInt();
      assertThat(List.of(length, hops)).containsExactly(stampBytes(heard), heard % News.HOPS);
    }

    @Override
    public boolean isWithdrawn() {
      return isWithdrawn;
    }

    @Override
    public int hops() {
      return ++taken % News.HOPS;
    }

    private static int stampBytes(int number) {
      return new int[] {4, 16, 16, 17, 300}[number % 5];
    }

    @Override
    public byte[] stamp() {
      return ByteBuffer.allocate(stampBytes(taken)).putInt(taken).array();
    }

    @Override
    public void committed() {
      committed = taken;
    }
  }

  @Test
  void readsAndAvailableAreAsWithoutFramesAndEachByteBringsItsOwnStamp() throws IOException {
    for (int seed = 0; seed < 600; seed++) {
      var pipe = new Pipe(seed);
      int rawBytes = pipe.size() - 1;
      var writer = new FrameWriter(rawBytes, pipe.token, pipe);
      pipe.reader.expect(rawBytes, pipe.token);
      boolean polls = seed % 2 == 0;
      for (int step = 0; step < 100; step++) {
        switch (pipe.random.nextInt(polls ? 3 : 2)) {
          case 0 -> pipe.write(writer);
          case 1 -> pipe.readAndCheck();
          default ->
              assertThat(pipe.reader.available(pipe.kernel.size()))
                  .as("seed %d", seed)
                  .isEqualTo(pipe.sent.size() - pipe.received);
        }
        if (pipe.received < pipe.sent.size()) {
          assertThat(pipe.kernel).as("what wakes a selector, in seed %d", seed).isNotEmpty();
        }
        int due = pipe.received == 0 ? 0 : pipe.stampOfByte.get(pipe.received - 1);
        assertThat(pipe.heard).as("seed %d", seed).isBetween(due, polls ? pipe.committed : due);
      }
    }
  }

  @Test
  void bytesThatBeginLikeATokenWhichNeverCameAreAllGiven() throws IOException {
    for (int seed = 0; seed < 600; seed++) {
      var pipe = new Pipe(seed);
      int rawBytes = pipe.random.nextInt(3);
      pipe.reader.expect(rawBytes, pipe.token);
      pipe.writeRaw(new byte[rawBytes]);
      int alike = pipe.random.nextInt(Frames.TOKEN_BYTES);
      pipe.writeRaw(Arrays.copyOf(pipe.token, alike));
      pipe.writeRaw((byte) ~pipe.token[alike]);
      pipe.writeRaw(new byte[pipe.size() - 1]);
      while (pipe.received < pipe.sent.size()) {
        pipe.readAndCheck();
      }
      assertThat(pipe.raw).isEqualTo(pipe.sent.size());
      assertThat(pipe.reader.canExpect()).isTrue();
    }
  }

  @Test
  void aWithdrawalFreesAStartOfTheTokenThatNothingFollows() throws IOException {
    var pipe = new Pipe(0);
    pipe.reader.expect(0, pipe.token);
    pipe.writeRaw(pipe.token[0]);
    pipe.isWithdrawn = true;
    assertThat(pipe.reader.available(1)).isOne();
    pipe.readAndCheck();
    assertThat(pipe.received).isOne();
  }

  @Test
  void aResetBehindSomeBytesComesAfterThem() throws IOException {
    var pipe = new Pipe(0);
    pipe.reader.expect(2, pipe.token);
    pipe.writeRaw(new byte[2]);
    pipe.failure = new IOException("reset");
    assertThat(pipe.reader.read(ByteBuffer.allocateDirect(9), true)).isEqualTo(2);
    assertThatThrownBy(() -> pipe.reader.read(ByteBuffer.allocateDirect(9), true))
        .hasMessage("reset");
  }
}
