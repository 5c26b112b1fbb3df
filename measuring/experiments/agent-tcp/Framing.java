import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * The design that lost: each write goes out behind its length and its stamp. Like a hook beneath
 * the program, it makes one system call for each of the program's, and keeps none of its bytes.
 */
final class Framing {
  private static final int HEAD = Integer.BYTES + 16;

  private final Probe probe;
  private final SocketChannel channel;
  private final ByteBuffer outHead = ByteBuffer.allocateDirect(HEAD).limit(0);
  private final ByteBuffer inHead = ByteBuffer.allocateDirect(HEAD);
  private int owed;
  private int awaited;

  Framing(Probe probe, SocketChannel channel) {
    this.probe = probe;
    this.channel = channel;
  }

  /** A frame that a short write has left open is filled first, under its old stamp. */
  int write(ByteBuffer bytes) throws IOException {
    if (owed == 0) {
      owed = bytes.remaining();
      probe.stamp(outHead.clear().putInt(owed));
      outHead.flip();
    }
    int limit = bytes.limit();
    int start = bytes.position();
    channel.write(new ByteBuffer[] {outHead, bytes.limit(Math.min(limit, start + owed))});
    int written = bytes.limit(limit).position() - start;
    owed -= written;
    return written;
  }

  int read(ByteBuffer into) throws IOException {
    int start = into.position();
    if (channel.read(new ByteBuffer[] {inHead, into}) < 0) {
      return -1;
    }
    int end = into.position();
    int kept = start;
    for (int at = start; ; ) {
      while (inHead.hasRemaining() && at < end) {
        inHead.put(into.get(at++));
      }
      if (inHead.hasRemaining()) {
        break;
      }
      if (awaited == 0) {
        awaited = inHead.flip().getInt();
        probe.accept(inHead);
      }
      int count = Math.min(awaited, end - at);
      if (kept != at) {
        into.put(kept, into, at, count);
      }
      kept += count;
      at += count;
      awaited -= count;
      if (awaited > 0) {
        break;
      }
      inHead.clear();
    }
    into.position(kept);
    return kept - start;
  }
}
