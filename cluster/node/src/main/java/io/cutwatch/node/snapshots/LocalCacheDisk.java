package io.cutwatch.node.snapshots;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cutwatch.node.snapshots.CacheDisk.OpenFile;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import io.cutwatch.os.Headroom;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The machine's own files. Pages leave the ledger its {@link Headroom}. */
final class LocalCacheDisk implements CacheDisk {
  /** No disk takes so much between two looks at its free space. */
  private static final long AMPLE_BYTES = 2L << 30;

  private static final long LOOK_NANOS = 100_000_000;

  private static final class Channel implements OpenFile {
    private final Path directory;
    private final FileChannel channel;
    private volatile long lookedNanos = System.nanoTime() - LOOK_NANOS;
    private volatile boolean ample;

    Channel(Path directory, FileChannel channel) {
      this.directory = directory;
      this.channel = channel;
    }

    /** Asking for each page took a third as long as writing it. */
    private boolean hasAmpleRoom() {
      long nowNanos = System.nanoTime();
      if (nowNanos - lookedNanos >= LOOK_NANOS) {
        ample = directory.toFile().getUsableSpace() >= AMPLE_BYTES;
        lookedNanos = nowNanos;
      }
      return ample;
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      long start = position - into.position();
      while (into.hasRemaining()) {
        if (channel.read(into, start + into.position()) < 0) {
          into.put(new byte[into.remaining()]);
        }
      }
    }

    @Override
    public void write(long position, ByteBuffer from) throws IOException {
      long start = position - from.position();
      if (!hasAmpleRoom()) {
        Headroom.requireForChecking(directory, channel, start + from.limit());
      }
      while (from.hasRemaining()) {
        channel.write(from, start + from.position());
      }
    }

    @Override
    public void truncate(long length) throws IOException {
      channel.truncate(length);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  @Override
  public OpenFile open(Path file) throws IOException {
    Path directory = Files.createDirectories(directoryOf(file));
    return new Channel(directory, FileChannel.open(file, CREATE, READ, WRITE));
  }

  @Override
  public OpenFile openToRead(Path file) throws IOException {
    return new Channel(directoryOf(file), FileChannel.open(file, READ));
  }

  private static Path directoryOf(Path file) {
    return file.toAbsolutePath().resolveSibling("");
  }

  @Override
  public byte[] readWhole(Path file) throws IOException {
    return CheckedFile.read(file);
  }

  @Override
  public void replace(Path file, byte[] content) throws IOException {
    Files.createDirectories(directoryOf(file));
    CheckedFile.write(file, content);
  }

  @Override
  public boolean exists(Path file) {
    return Files.exists(file);
  }

  @Override
  public long length(Path file) {
    return file.toFile().length();
  }

  @Override
  public long modifiedMicros(Path file) {
    return file.toFile().lastModified() * 1_000;
  }

  @Override
  public long freeBytes(Path directory) throws IOException {
    return Files.createDirectories(directory).toFile().getUsableSpace();
  }

  @Override
  public List<Path> list(Path directory) throws IOException {
    return Files.isDirectory(directory) ? Directories.list(directory) : List.of();
  }

  @Override
  public void delete(Path path) throws IOException {
    Directories.deleteTree(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    Directories.sync(directory);
  }
}
