import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Puts a head before each write. It keeps none of the program's bytes, and takes as many as the
 * kernel does.
 */
final class FrameWriter {
  /** The bytes that the program offers in one call. */
  interface Offer {
    /**
     * Writes what remains of the head, and then some of these bytes, in one call of the kernel.
     * Returns how many that took, or 0 if it would block. The head's position stays.
     */
    long write(ByteBuffer head, long skip, long length) throws IOException;
  }

  interface Stamps {
    /** How far the news of the next stamp has to go. */
    int hops();

    byte[] stamp();

    /** Some of the head has left, so the frame must be filled whatever the program offers next. */
    void committed();
  }

  private static final byte[] NO_TOKEN = {};

  private final Stamps stamps;
  private ByteBuffer head = ByteBuffer.allocateDirect(64).limit(0);
  private byte[] token;
  private long owed;

  /**
   * @param rawBytes how many are still to go before the token
   */
  FrameWriter(long rawBytes, byte[] token, Stamps stamps) {
    this.owed = rawBytes;
    this.token = token;
    this.stamps = stamps;
  }

  /** Whether the next bytes go under an earlier stamp. */
  boolean isInFrame() {
    return owed > 0;
  }

  /** Returns how many of the program's bytes were written, or 0 if that would block. */
  long write(Offer offer, long length) throws IOException {
    long done = 0;
    while (done < length) {
      long part =
          owed > 0 ? Math.min(owed, length - done) : Math.min(length - done, Integer.MAX_VALUE);
      long sent;
      try {
        sent = send(offer, done, part, part);
      } catch (IOException e) {
        if (done == 0) {
          throw e;
        }
        return done; // As the kernel does. The next write fails.
      }
      done += Math.max(0, sent);
      if (sent < 0 || (sent < part && done > 0)) {
        break;
      }
    }
    return done;
  }

  /** Sends just a head, for {@code sendfile}. Returns how many bytes may follow it. */
  long open(Offer nothing, long length) throws IOException {
    while (owed == 0 || head.hasRemaining()) {
      if (send(nothing, 0, 0, length) < 0) {
        return 0;
      }
    }
    return Math.min(owed, length);
  }

  /** These have followed an {@link #open}. */
  void passed(long count) {
    owed -= count;
  }

  /** Returns how much of the payload went, or -1 if nothing at all did. */
  private long send(Offer offer, long skip, long part, long newFramesLength) throws IOException {
    boolean isNew = owed == 0;
    if (isNew) {
      prepareHead((int) newFramesLength);
    }
    long sent = offer.write(head, skip, part);
    if (sent == 0) {
      return -1;
    }
    int ofHead = (int) Math.min(sent, head.remaining());
    head.position(head.position() + ofHead);
    owed = (isNew ? newFramesLength : owed) - (sent - ofHead);
    if (isNew) {
      token = NO_TOKEN;
      stamps.committed();
    }
    return sent - ofHead;
  }

  private void prepareHead(int length) {
    int hops = stamps.hops();
    byte[] stamp = stamps.stamp();
    int size = token.length + Frames.headBytes(stamp.length);
    if (head.capacity() < size) {
      head = ByteBuffer.allocateDirect(2 * size);
    }
    head.clear().put(token).putInt(length).putInt(stamp.length).put((byte) hops).put(stamp);
    head.position(0).limit(size);
  }
}
