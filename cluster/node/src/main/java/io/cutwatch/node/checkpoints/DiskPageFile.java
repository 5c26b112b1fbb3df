package io.cutwatch.node.checkpoints;

import io.cutwatch.checker.PageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A checker's scratch space in a file, which is made only once it is used. Any thread may sync. */
public final class DiskPageFile implements PageFile, AutoCloseable {
  private final Path path;
  private @Nullable FileChannel channel;

  public DiskPageFile(Path path) {
    this.path = path;
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    try {
      long start = offset - into.position();
      while (into.hasRemaining()) {
        if (channel().read(into, start + into.position()) < 0) {
          into.put(new byte[into.remaining()]);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    try {
      long start = offset - from.position();
      while (from.hasRemaining()) {
        channel().write(from, start + from.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void sync() {
    try {
      channel().force(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized FileChannel channel() throws IOException {
    if (channel == null) {
      Files.createDirectories(path.getParent());
      channel =
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }
    return channel;
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  public void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }
}
