package io.cutwatch.probe.spool;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file through a mapping of one page, which follows the reads. It locks, since a read of a
 * page that another thread has unmapped would crash the JVM.
 */
final class PageWindow implements AutoCloseable {
  static final int BYTES = 4096;

  private final Path file;
  private final Consumer<ByteBuffer> unmap;
  private @Nullable ByteBuffer page;
  private int start;

  PageWindow(Path file, Consumer<ByteBuffer> unmap) {
    this.file = file;
    this.unmap = unmap;
  }

  synchronized void read(int address, byte[] into, int at, int count) throws IOException {
    for (int done = 0; done < count; ) {
      int inPage = (address + done) % BYTES;
      int part = Math.min(count - done, BYTES - inPage);
      pageAt(address + done - inPage).get(inPage, into, at + done, part);
      done += part;
    }
  }

  private ByteBuffer pageAt(int address) throws IOException {
    if (page != null && start == address) {
      return page;
    }
    close();
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() < address + BYTES) {
        throw new EOFException(file + " has been truncated");
      }
      start = address;
      page = channel.map(FileChannel.MapMode.READ_ONLY, address, BYTES);
      return page;
    }
  }

  @Override
  public synchronized void close() {
    ByteBuffer mapped = page;
    page = null;
    if (mapped != null) {
      unmap.accept(mapped);
    }
  }
}
