package io.cutwatch.probe;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of an ordered, reliable connection. Vector stamps then carry only what changed since the
 * previous one; direct stamps are the same as the probe's own.
 *
 * <p>The other end's channel must accept every stamp once, in the order made. A lost, repeated or
 * reordered stamp is recorded as a gap. Take a new channel at both ends for each new connection.
 */
public interface Channel {
  /** As {@link Probe#stamp()}. */
  byte[] stamp();

  /** As {@link Probe#stamp(ByteBuffer)}. */
  void stamp(ByteBuffer into);

  /** As {@link Probe#accept(byte[])}. */
  void accept(byte @Nullable [] stamp);

  /** As {@link Probe#accept(ByteBuffer)}. */
  void accept(@Nullable ByteBuffer from);
}
