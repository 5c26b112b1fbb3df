import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Takes the heads out of a stream. A read gives what it would have given without them. Whenever
 * bytes are kept for the program, the kernel has one too, so that a selector wakes for them.
 */
final class FrameReader {
  private static final int SCRATCH_BYTES = 1024;
  private static final int MAX_AHEAD_BYTES = 8 << 20;
  private static final long NO_LIMIT = Long.MAX_VALUE;
  private static final int END = -1;
  private static final int MOST_HOPS = 7;

  interface Kernel {
    /** Returns 0 if it would block, and -1 at the end. */
    int read(ByteBuffer into) throws IOException;

    int available() throws IOException;
  }

  interface Listener {
    void readRaw(int count);

    void readFramed(ByteBuffer stamp, int hops);

    /** Whether the writer is known to have passed the agreed offset without the token. */
    boolean isWithdrawn();
  }

  private final Kernel kernel;
  private final Listener listener;
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(SCRATCH_BYTES);
  private ByteBuffer head = ByteBuffer.allocate(Frames.LEAST_HEAD_BYTES);

  /** Payload that has been read for {@link #available}, or that began like the token. */
  private ByteBuffer ahead = ByteBuffer.allocate(0);

  private long rawLeft = NO_LIMIT;
  private ByteBuffer token = ByteBuffer.allocate(0);
  private boolean isFramed;
  private int payloadLeft;
  private boolean isStampDue;
  private IOException failure;

  /** How much the kernel may yet be asked for in this call. */
  private long allowance;

  private boolean kernelRanDry;

  FrameReader(Kernel kernel, Listener listener) {
    this.kernel = kernel;
    this.listener = listener;
  }

  boolean canExpect() {
    return !isFramed && token.position() == 0;
  }

  /** Frames begin after so many more bytes, if the token is there. */
  void expect(long rawBytes, byte[] newToken) {
    rawLeft = rawBytes;
    token = ByteBuffer.wrap(newToken);
  }

  /**
   * Returns 0 if it would block, and -1 at the end.
   *
   * @param mayWait false if the program's call has some bytes already
   */
  int read(ByteBuffer into, boolean mayWait) throws IOException {
    int start = into.position();
    allowance = NO_LIMIT;
    kernelRanDry = false;
    while (true) {
      move(ahead, into, ahead.remaining());
      int count = into.position() - start;
      boolean hasSome = count > 0 || !mayWait;
      if (!into.hasRemaining() || (hasSome && (kernelRanDry || failure != null))) {
        return count;
      }
      if (failure != null) {
        IOException due = failure;
        failure = null;
        throw due;
      }
      try {
        int taken = hasSome && kernel.available() == 0 ? 0 : step(into);
        if (taken <= 0) {
          return hasSome ? count : taken;
        }
      } catch (IOException e) {
        failure = e; // The kernel tells of a reset only once.
      }
    }
  }

  /** How many bytes reads could give at once, if the kernel has so many. */
  int available(int inKernel) throws IOException {
    for (allowance = inKernel - 1L; allowance > 0 && payloadAtOnce() <= allowance; ) {
      int room = (int) Math.min(allowance, MAX_AHEAD_BYTES - ahead.remaining());
      if (room <= 0) {
        break;
      }
      ByteBuffer into = roomAhead(room);
      int taken = step(into);
      if (into.position() > 0) {
        ahead.limit(ahead.limit() + into.position());
      }
      if (taken <= 0) {
        break;
      }
    }
    return (int) (ahead.remaining() + Math.min(allowance + 1, payloadAtOnce()));
  }

  private long payloadAtOnce() {
    if (!isFramed && rawLeft == 0 && token.position() == 0 && listener.isWithdrawn()) {
      rawLeft = NO_LIMIT;
    }
    return isFramed ? payloadLeft : rawLeft;
  }

  /** The free bytes that follow those which are kept. */
  private ByteBuffer roomAhead(int bytes) {
    int needed = ahead.remaining() + bytes;
    if (ahead.capacity() < needed) {
      ahead = ByteBuffer.allocateDirect(Integer.highestOneBit(needed) * 2).put(ahead).flip();
    } else if (ahead.capacity() - ahead.limit() < bytes) {
      ahead.compact().flip();
    }
    return ahead.duplicate().clear().slice(ahead.limit(), bytes);
  }

  /**
   * Makes at most one read. Returns a positive number if that made progress, or else its result.
   */
  private int step(ByteBuffer into) throws IOException {
    if (isFramed) {
      return readFrames(into);
    }
    if (rawLeft == 0) {
      return readToken(into.remaining());
    }
    int count = take(into.slice(), rawLeft);
    if (count > 0) {
      into.position(into.position() + count);
      rawLeft -= count;
      listener.readRaw(count);
    }
    return count;
  }

  private int take(ByteBuffer empty, long most) throws IOException {
    int asked = (int) Math.min(Math.min(most, allowance), empty.capacity());
    int count = kernel.read(empty.clear().limit(asked));
    allowance -= Math.max(0, count);
    kernelRanDry = count < asked;
    empty.position(0).limit(Math.max(0, count));
    return count;
  }

  /** The writer sends it only if the answer to its offer came in time. */
  private int readToken(int room) throws IOException {
    boolean isWithdrawn = listener.isWithdrawn();
    scratch.limit(0);
    int count = isWithdrawn ? END : take(scratch, Math.min(room, token.remaining()));
    if (count == 0) {
      return 0;
    }
    if (count > 0 && scratch.equals(token.slice(token.position(), count))) {
      isFramed = !token.position(token.position() + count).hasRemaining();
      return count;
    }
    int raw = token.position() + scratch.remaining();
    rawLeft = NO_LIMIT;
    roomAhead(raw).put(token.flip()).put(scratch);
    ahead.limit(ahead.limit() + raw);
    token = ByteBuffer.allocate(0);
    if (raw > 0) {
      listener.readRaw(raw);
    }
    return 1;
  }

  private int readFrames(ByteBuffer into) throws IOException {
    long most = (long) into.remaining() + (payloadLeft == 0 ? head.remaining() : 0);
    ByteBuffer bytes = most <= SCRATCH_BYTES ? scratch : into.slice();
    int count = take(bytes, most);
    while (bytes.hasRemaining()) {
      if (payloadLeft == 0) {
        move(bytes, head, head.remaining());
        if (!head.hasRemaining()) {
          readHead();
        }
      } else {
        payloadLeft -= move(bytes, into, payloadLeft);
        if (isStampDue) {
          tellStamp();
        }
      }
    }
    return count;
  }

  private void readHead() throws IOException {
    int stampBytes = head.getInt(Integer.BYTES);
    if (head.getInt(0) <= 0 || stampBytes < 0 || stampBytes > Frames.MAX_STAMP_BYTES) {
      throw new IOException(
          "cutwatch-agent: the connection has bytes that its peer's agent did not write");
    }
    int size = Frames.headBytes(stampBytes);
    if (head.limit() == size) {
      payloadLeft = head.getInt(0);
      isStampDue = true;
    } else if (head.capacity() >= size) {
      head.limit(size);
    } else {
      head = ByteBuffer.allocate(2 * size).put(head.flip()).limit(size);
    }
  }

  private void tellStamp() {
    int hops = Math.min(Byte.toUnsignedInt(head.get(2 * Integer.BYTES)), MOST_HOPS);
    head.limit(Frames.FIXED_BYTES + head.getInt(Integer.BYTES)).position(Frames.FIXED_BYTES);
    listener.readFramed(head, hops);
    head.clear().limit(Frames.LEAST_HEAD_BYTES);
    isStampDue = false;
  }

  /** The two may be views of the same memory. */
  private static int move(ByteBuffer from, ByteBuffer to, int most) {
    int count = Math.min(most, Math.min(from.remaining(), to.remaining()));
    if (count > 0) {
      to.put(to.position(), from, from.position(), count).position(to.position() + count);
      from.position(from.position() + count);
    }
    return count;
  }
}
