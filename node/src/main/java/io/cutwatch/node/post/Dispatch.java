package io.cutwatch.node.post;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a link. Any thread may post, and the link's thread sends all that has
 * gathered by its next turn as one frame.
 */
final class Dispatch {
  /** With the longest letter on top, this still fits into a frame. */
  private static final int BATCH_BYTES = 128 << 10;

  private static final int HEADER_BYTES = 16;

  private final Tray<Record> waiting;
  private final Loop loop;
  private final AtomicBoolean due = new AtomicBoolean();
  private final Runnable flush = this::flush;
  private @Nullable Link link;

  Dispatch(Tray<Record> waiting, Loop loop) {
    this.waiting = waiting;
    this.loop = loop;
  }

  void post(long box, byte[] letter) {
    if (waiting.offer(new Message.Letter(box, letter), letter.length)) {
      flushSoon();
    }
  }

  <T extends Record & Message> void announce(T notice) {
    if (waiting.add(notice)) {
      flushSoon();
    }
  }

  /** Until this is called, on the link's thread, everything waits. */
  void open(Link opened) {
    link = opened;
    flush();
  }

  void close() {
    waiting.close();
  }

  private void flushSoon() {
    if (!due.getAndSet(true)) {
      loop.execute(flush);
    }
  }

  private void flush() {
    if (link == null) {
      return;
    }
    due.set(false);
    while (waiting.size() > 0 && link.isWritable()) {
      sendBatch(link);
    }
    if (waiting.size() > 0 && !due.getAndSet(true)) {
      loop.after(1, flush);
    }
  }

  private void sendBatch(Link to) {
    List<Message.Letter> batch = new ArrayList<>();
    int bytes = 0;
    Record next = waiting.poll();
    while (next instanceof Message.Letter letter) {
      batch.add(letter);
      bytes += HEADER_BYTES + letter.bytes().length;
      next = bytes < BATCH_BYTES ? waiting.poll() : null;
    }
    if (!batch.isEmpty()) {
      to.send(new Message.Letters(batch));
    }
    if (next instanceof Message notice) {
      to.send(notice);
    }
  }
}
