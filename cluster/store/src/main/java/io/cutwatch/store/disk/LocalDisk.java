package io.cutwatch.store.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Directories;
import io.cutwatch.os.DirectoryLock;
import io.cutwatch.os.Headroom;
import io.cutwatch.os.OwnerOnly;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An owner-only directory that one store holds locked. Most calls open and close their file, so the
 * number of files is not bounded by file handles.
 */
public final class LocalDisk implements Disk, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDisk.class);

  /** The JDK keeps a native buffer as large as a thread's largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path root;
  private final DirectoryLock lock;
  private final boolean freeing;
  private volatile @Nullable IOException refusal;

  public LocalDisk(Path directory) throws IOException {
    root = directory.toAbsolutePath();
    Files.createDirectories(root, OwnerOnly.DIRECTORY);
    syncDirectory("..");
    lock =
        DirectoryLock.tryTake(root, "lock")
            .orElseThrow(() -> new BadInputException(directory + " is in use by another node"));
    freeing = false;
  }

  private LocalDisk(LocalDisk same) {
    root = same.root;
    lock = same.lock;
    freeing = true;
  }

  /** Null ends it. It does not hold {@link #forFreeing}. */
  public void refuseWrites(@Nullable IOException cause) {
    refusal = cause;
  }

  @Override
  public Disk forFreeing() {
    return new LocalDisk(this);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    try (Stream<Path> entries = Files.list(root.resolve(directory))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public long size(String file) throws IOException {
    try {
      return Files.size(root.resolve(file));
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  @Override
  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public void read(String file, long position, byte[] into, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(file), READ)) {
      for (int done = 0; done < length; ) {
        int count = channel.read(rest(into, done, length), position + done);
        if (count < 0) {
          throw new EOFException(file + " ends at " + (position + done));
        }
        done += count;
      }
    }
  }

  @Override
  public void write(String file, long position, byte[] bytes, int length) throws IOException {
    try (FileChannel channel = openForWriting(file)) {
      writeAll(channel, position, bytes, length);
    }
  }

  @Override
  public void writeAndSync(String file, long position, byte[] bytes, int length)
      throws IOException {
    try (FileChannel channel = openForWriting(file)) {
      writeAll(channel, position, bytes, length);
      channel.force(false);
    }
  }

  @Override
  public void sync(String file) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(file), WRITE)) {
      channel.force(false);
    }
  }

  @Override
  public OpenFile open(String file) throws IOException {
    FileChannel channel = openForWriting(file);
    return new OpenFile() {
      @Override
      public void write(long position, byte[] bytes, int length) throws IOException {
        writeAll(channel, position, bytes, length);
      }

      @Override
      public void sync() throws IOException {
        channel.force(false);
      }

      @Override
      public void close() {
        try {
          channel.close();
        } catch (IOException e) {
          LOG.debug("Cannot close {}", file, e);
        }
      }
    };
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    Directories.sync(root.resolve(directory));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(root.resolve(from), root.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String path) throws IOException {
    if (Files.isDirectory(root.resolve(path))) {
      for (String name : list(path)) {
        Files.delete(root.resolve(path).resolve(name));
      }
    }
    Files.deleteIfExists(root.resolve(path));
  }

  @Override
  public void close() {
    lock.close();
  }

  private FileChannel openForWriting(String file) throws IOException {
    Path path = root.resolve(file);
    try {
      return FileChannel.open(path, Set.of(CREATE, WRITE), OwnerOnly.FILE);
    } catch (NoSuchFileException e) {
      // Not the root too: a directory removed under a running store must not pass for its disk.
      if (root.equals(path.getParent())) {
        throw e;
      }
      Files.createDirectory(path.getParent(), OwnerOnly.DIRECTORY);
      return FileChannel.open(path, Set.of(CREATE, WRITE), OwnerOnly.FILE);
    }
  }

  private void writeAll(FileChannel channel, long position, byte[] bytes, int length)
      throws IOException {
    IOException cause = refusal;
    if (cause != null) {
      throw new IOException(cause.getMessage(), cause);
    }
    if (freeing) {
      Headroom.requireForFreeing(root, channel, position + length);
    } else {
      Headroom.require(root, channel, position + length);
    }
    for (int done = 0; done < length; ) {
      done += channel.write(rest(bytes, done, length), position + done);
    }
  }

  private static ByteBuffer rest(byte[] bytes, int done, int length) {
    return ByteBuffer.wrap(bytes, done, Math.min(length - done, MAX_TRANSFER_BYTES));
  }
}
