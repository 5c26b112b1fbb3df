import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * The design that lost: each write goes out behind its length and its stamp. Like a hook beneath
 * the program, it makes one system call for each of the program's, and keeps none of its bytes.
 */
final class Framing {
  private static final int STAMP = 16;
  private static final int HEAD = Integer.BYTES + STAMP;
  private static final int MAX_PAYLOAD = 4096;

  private final Probe probe;
  private final SocketChannel channel;
  private final ByteBuffer outHead = ByteBuffer.allocate(HEAD).limit(0);
  private final ByteBuffer inHead = ByteBuffer.allocate(HEAD);
  private final ByteBuffer out = ByteBuffer.allocateDirect(HEAD + MAX_PAYLOAD);
  private final ByteBuffer in = ByteBuffer.allocateDirect(HEAD + MAX_PAYLOAD);
  private int owed;
  private int awaited;

  Framing(Probe probe, SocketChannel channel) {
    this.probe = probe;
    this.channel = channel;
  }

  /** A frame that a short write has left open is filled first, under its old stamp. */
  int write(ByteBuffer bytes) throws IOException {
    if (owed == 0) {
      owed = Math.min(bytes.remaining(), MAX_PAYLOAD);
      probe.stamp(outHead.clear().putInt(owed));
      outHead.flip();
    }
    int head = outHead.remaining();
    int payload = Math.min(bytes.remaining(), owed);
    out.clear().put(0, outHead, outHead.position(), head);
    int sent = channel.write(out.put(head, bytes, bytes.position(), payload).limit(head + payload));
    int written = Math.max(0, sent - head);
    outHead.position(outHead.position() + sent - written);
    bytes.position(bytes.position() + written);
    owed -= written;
    return written;
  }

  int read(ByteBuffer into) throws IOException {
    int start = into.position();
    if (channel.read(in.clear().limit(inHead.remaining() + Math.min(into.remaining(), MAX_PAYLOAD))) < 0) {
      return -1;
    }
    for (in.flip(); in.hasRemaining(); ) {
      if (inHead.hasRemaining()) {
        move(inHead, inHead.remaining());
        if (!inHead.hasRemaining()) {
          awaited = inHead.flip().getInt();
          probe.accept(inHead);
        }
      } else {
        awaited -= move(into, awaited);
        if (awaited == 0) {
          inHead.clear();
        }
      }
    }
    return into.position() - start;
  }

  private int move(ByteBuffer to, int most) {
    int count = Math.min(most, in.remaining());
    to.put(to.position(), in, in.position(), count).position(to.position() + count);
    in.position(in.position() + count);
    return count;
  }
}
