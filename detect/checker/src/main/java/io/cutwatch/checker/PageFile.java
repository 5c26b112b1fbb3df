package io.cutwatch.checker;

import java.nio.ByteBuffer;

/**
 * A checker's scratch disk. Each call moves all the remaining bytes, or throws. Tasks that run at
 * once use it, each for pages of its own.
 */
public interface PageFile {
  void read(long offset, ByteBuffer into);

  void write(long offset, ByteBuffer from);

  /** Makes earlier writes durable before the checkpoint that is being taken is stored. */
  void sync();
}
