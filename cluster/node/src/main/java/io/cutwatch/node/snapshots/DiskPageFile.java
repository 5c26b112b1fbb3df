package io.cutwatch.node.snapshots;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cutwatch.checker.PageFile;
import io.cutwatch.os.Directories;
import io.cutwatch.os.Headroom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A checker's scratch space: a directory, made once it is used, of one file a part. Thread-safe.
 */
public final class DiskPageFile implements PageFile, AutoCloseable {
  private final Path directory;
  private final Map<Integer, FileChannel> channels = new ConcurrentHashMap<>();
  private final Set<FileChannel> unsynced = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasNewFiles = new AtomicBoolean();

  public DiskPageFile(Path directory) {
    this.directory = directory;
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    try {
      FileChannel channel = channelAt(offset);
      long start = inPart(offset) - into.position();
      while (into.hasRemaining()) {
        if (channel.read(into, start + into.position()) < 0) {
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
      FileChannel channel = channelAt(offset);
      long start = inPart(offset) - from.position();
      Headroom.require(directory, channel, start + from.limit());
      while (from.hasRemaining()) {
        channel.write(from, start + from.position());
      }
      unsynced.add(channel);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long inPart(long offset) {
    return offset - PageFile.startOf(PageFile.partOf(offset));
  }

  private FileChannel channelAt(long offset) {
    return channels.computeIfAbsent(PageFile.partOf(offset), this::open);
  }

  private FileChannel open(int part) {
    try {
      Files.createDirectories(directory);
      FileChannel channel = FileChannel.open(fileOf(part), CREATE, READ, WRITE);
      hasNewFiles.set(true);
      return channel;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path fileOf(int part) {
    return directory.resolve(Integer.toString(part));
  }

  @Override
  public synchronized void sync() {
    try {
      for (FileChannel channel : Set.copyOf(unsynced)) {
        unsynced.remove(channel);
        force(channel);
      }
      if (hasNewFiles.getAndSet(false)) {
        Directories.sync(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void force(FileChannel channel) throws IOException {
    try {
      channel.force(false);
    } catch (ClosedChannelException e) {
      // Unless its part has just been deleted, the writes may be lost.
      if (channels.containsValue(channel)) {
        throw e;
      }
    }
  }

  /** Reads with no channel left open, and makes no file. What is not there reads as zeros. */
  byte[] peek(long offset, int length) {
    ByteBuffer into = ByteBuffer.allocate(length);
    try (FileChannel channel = FileChannel.open(fileOf(PageFile.partOf(offset)), READ)) {
      for (int read = 0; read >= 0 && into.hasRemaining(); ) {
        read = channel.read(into, inPart(offset) + into.position());
      }
    } catch (NoSuchFileException inNoSnapshot) {
      return into.array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return into.array();
  }

  /** By part, the length of its file. */
  public Map<Integer, Long> lengths() {
    Map<Integer, Long> lengths = new TreeMap<>();
    if (Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(
            file ->
                lengths.put(
                    Integer.valueOf(file.getFileName().toString()), file.toFile().length()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return lengths;
  }

  @Override
  public void keepOnly(IntPredicate parts) {
    try {
      for (int part : lengths().keySet()) {
        if (!parts.test(part)) {
          FileChannel channel = channels.remove(part);
          if (channel != null) {
            channel.close();
          }
          Files.deleteIfExists(fileOf(part));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (FileChannel channel : channels.values()) {
      channel.close();
    }
    channels.clear();
    unsynced.clear();
  }
}
