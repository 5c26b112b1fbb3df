package io.cutwatch.wire;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A thread that reads, decrypts and decodes some of a transport's links. Their handlers run on the
 * transport's own thread, which may be this one.
 */
final class LinkThread {
  private static final int MAX_WAITING_BYTES = 2 * Transport.MAX_FRAME_BYTES;
  private static final int BYTES_PER_MESSAGE = 200;
  private static final int PATIENCE_SECONDS = 2;

  final FrameCodec codec = new FrameCodec();
  final ReadBuffers reads = new ReadBuffers();

  private final Executor owner;
  private final boolean isOwner;
  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);

  LinkThread(Executor owner, boolean isOwner) {
    this.owner = owner;
    this.isOwner = isOwner;
  }

  /** Has the transport's thread run a task, after those that this one gave it before. */
  void toOwner(Runnable task) {
    if (isOwner) {
      task.run();
    } else {
      owner.execute(task);
    }
  }

  /**
   * The same for a task that holds a frame's bytes. It waits while the transport's thread is far
   * behind, and returns false, with the task dropped, if that lasts.
   */
  boolean toOwner(Runnable task, int frameBytes) throws InterruptedException {
    if (isOwner) {
      task.run();
      return true;
    }
    int bytes = frameBytes + BYTES_PER_MESSAGE;
    if (!room.tryAcquire(bytes, PATIENCE_SECONDS, TimeUnit.SECONDS)) {
      return false;
    }
    owner.execute(
        () -> {
          room.release(bytes);
          task.run();
        });
    return true;
  }

  void close() {
    codec.close();
    reads.close();
  }
}
