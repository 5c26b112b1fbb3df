package io.cutwatch.load.worker;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A timing wheel with one process's {@link Frames}, by the tick at which it is to read them. */
final class Inbox {
  private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();
  private @Nullable ByteBuffer[] wheel = new ByteBuffer[8];
  private long nextTick;

  /** A frame whose tick has passed is read at the next one. */
  void add(long tick, ByteBuffer batch, int at, int bytes) {
    long due = Math.max(tick, nextTick);
    while (due - nextTick >= wheel.length) {
      grow();
    }
    int slot = slot(due);
    ByteBuffer frames = wheel[slot];
    if (frames == null || frames.remaining() < bytes) {
      frames = Frames.withRoom(frames == null ? empty() : frames, bytes);
      wheel[slot] = frames;
    }
    frames.put(batch.array(), batch.arrayOffset() + at, bytes);
  }

  /** Hands over the frames of each tick up to this one. The reader must not add any. */
  void readThrough(long tick, Consumer<ByteBuffer> reader) {
    for (; nextTick <= tick; nextTick++) {
      ByteBuffer frames = wheel[slot(nextTick)];
      if (frames != null) {
        wheel[slot(nextTick)] = null;
        reader.accept(frames.flip());
        spare.push(frames.clear());
      }
    }
  }

  private ByteBuffer empty() {
    return spare.isEmpty() ? Frames.wrap(new byte[0]) : spare.pop();
  }

  private int slot(long tick) {
    return (int) tick & (wheel.length - 1);
  }

  private void grow() {
    @Nullable ByteBuffer[] old = wheel;
    wheel = new ByteBuffer[2 * old.length];
    for (long tick = nextTick; tick < nextTick + old.length; tick++) {
      wheel[slot(tick)] = old[(int) tick & (old.length - 1)];
    }
  }
}
