package io.cutwatch.load.worker;

import java.nio.ByteBuffer;

/** What one loop has sent to another in its current step. */
final class Outbox {
  private final BatchQueue queue;
  private ByteBuffer frames = Frames.wrap(new byte[0]);
  private boolean backedUp;

  Outbox(BatchQueue queue) {
    this.queue = queue;
  }

  ByteBuffer withRoom(int bytes) {
    if (frames.remaining() < bytes) {
      frames = Frames.withRoom(frames, bytes);
    }
    return frames;
  }

  boolean isBackedUp() {
    return backedUp;
  }

  void flush() {
    if (frames.position() > 0) {
      byte[] batch = new byte[frames.position()];
      frames.flip().get(batch).clear();
      backedUp = queue.add(batch);
    } else if (backedUp) {
      backedUp = queue.isBackedUp();
    }
  }
}
