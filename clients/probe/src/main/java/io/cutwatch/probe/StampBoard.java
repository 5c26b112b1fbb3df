package io.cutwatch.probe;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where the processes of one run on one host leave stamps for signals that have no room for one.
 *
 * <pre>{@code
 * board.put(id, probe.stamp());  // the sender, before the signal leaves
 * board.accept(id, probe);       // the receiver, before it acts on the signal
 * }</pre>
 *
 * <p>Both must know the id, and it must be used for nothing else in the run: derive it from a
 * random number in an earlier message. The board keeps only the newest stamps, about 60,000 direct
 * ones. Every method is thread-safe, and none waits or throws.
 */
public interface StampBoard {
  /** Keeps nothing. */
  StampBoard NONE =
      new StampBoard() {
        @Override
        public void put(long id, byte[] stamp) {}

        @Override
        public byte @Nullable [] get(long id) {
          return null;
        }
      };

  void put(long id, byte[] stamp);

  /** Returns null if the stamp was put on another host, or not at all, or has been pushed out. */
  byte @Nullable [] get(long id);

  /**
   * Whether {@link #get} would surely find a stamp that was put under an id after that of {@code
   * earlierId}. So the reader of a series can tell its end from a loss.
   */
  default boolean wouldStillHave(long id, long earlierId) {
    return false;
  }

  /** Whether it is certain that nothing was ever put under this id on this host. */
  default boolean neverHad(long id) {
    return false;
  }

  /**
   * For the Java agent alone: 4 MiB that this host's processes share, all zeros at first. Each call
   * maps them anew. Null if there are none.
   */
  default @Nullable ByteBuffer agentsMemory() {
    return null;
  }

  /** Has the probe accept the stamp, or record a doubt if it is not here. */
  default void accept(long id, Probe probe) {
    byte[] stamp = get(id);
    if (stamp == null) {
      probe.acceptLost();
    } else {
      probe.accept(stamp);
    }
  }
}
