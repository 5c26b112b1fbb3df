package io.cutwatch.agent.notices;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/**
 * The four words in the host's shared memory where one end of a connection says how far it has
 * written. A later connection may take them. Whatever is then half written fails its check, and the
 * earlier writer's next update fails.
 */
final class SharedEnd {
  static final int BYTES = 4 * Long.BYTES;

  /** The owner's id, or 0. */
  private static final int SENDER = 0;

  /** When the owner began to connect, or accepted, on the host's monotonic clock. */
  private static final int SINCE = 8;

  /** A hash of those two and of the connection's addresses. */
  private static final int CHECK = 16;

  /** The owner's own word, masked by its id, so that no two owners' are alike. */
  private static final int HEAD = 24;

  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final ByteBuffer memory;
  private final int at;
  private final long key;

  SharedEnd(ByteBuffer memory, int at, long key) {
    this.memory = memory;
    this.at = at;
    this.key = key;
  }

  static long hash(long value) {
    return new SplittableRandom(value).nextLong();
  }

  private long check(long sender, long since) {
    return hash(hash(key ^ sender) ^ since);
  }

  private long get(int word) {
    return (long) WORDS.getVolatile(memory, at + word);
  }

  private void set(int word, long value) {
    WORDS.setRelease(memory, at + word, value);
  }

  void claim(long sender, long since) {
    set(SENDER, 0);
    set(HEAD, sender);
    set(SINCE, since);
    set(CHECK, check(sender, since));
    set(SENDER, sender);
  }

  void release(long sender) {
    WORDS.compareAndSet(memory, at + SENDER, sender, 0L);
  }

  long since() {
    return get(SINCE);
  }

  /** Its owner, if that has this connection's addresses and began in this span. Otherwise 0. */
  long ownerBetween(long after, long until) {
    long sender = get(SENDER);
    long since = since();
    return since > after && since <= until && get(CHECK) == check(sender, since) ? sender : 0;
  }

  /** Whether a connection with other addresses began here after this time, and lacks the bit. */
  boolean isAnothersWithout(long bitOfHead, long after) {
    long sender = get(SENDER);
    long since = since();
    return sender != 0
        && since > after
        && (head(sender) & bitOfHead) == 0
        && get(CHECK) != check(sender, since);
  }

  boolean isOf(long sender) {
    return get(SENDER) == sender;
  }

  /** It means something only if {@link #isOf} holds afterwards. */
  long head(long sender) {
    return get(HEAD) ^ sender;
  }

  boolean moveHead(long sender, long from, long to) {
    return WORDS.compareAndSet(memory, at + HEAD, from ^ sender, to ^ sender);
  }
}
