package io.cutwatch.node.post;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.Message;
import org.jspecify.annotations.Nullable;

/** Sends letters on a link, at once if it can, or else keeps them in a tray. For one thread. */
final class Dispatch {
  private static final long RETRY_MILLIS = 1;

  private final Tray<byte[]> waiting;
  private @Nullable Open open;
  private boolean retrying;

  private record Open(Link link, Loop loop) {}

  Dispatch(Tray<byte[]> waiting) {
    this.waiting = waiting;
  }

  void send(byte[] letter) {
    waiting.offer(letter, letter.length);
    flush();
  }

  /** Until this is called, everything waits. */
  void open(Link link, Loop loop) {
    open = new Open(link, loop);
    flush();
  }

  /** Any thread may call this. */
  void close() {
    waiting.close();
  }

  private void flush() {
    while (open != null && open.link().isWritable()) {
      byte[] letter = waiting.poll();
      if (letter == null) {
        return;
      }
      open.link().send(new Message.Letter(letter));
    }
    if (open != null && !retrying && !waiting.isEmpty()) {
      retrying = true;
      open.loop().after(RETRY_MILLIS, this::retry);
    }
  }

  private void retry() {
    retrying = false;
    flush();
  }
}
