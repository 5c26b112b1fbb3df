package io.cutwatch.node.snapshots;

import io.cutwatch.checker.PageFile;
import io.cutwatch.node.snapshots.CacheDisk.OpenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;

/**
 * A checker's scratch space: a directory, made once it is used, of one file a part. Thread-safe.
 */
public final class DiskPageFile implements PageFile, AutoCloseable {
  private final CacheDisk disk;
  private final Path directory;
  private final Witness witness;
  private final Map<Integer, OpenFile> channels = new ConcurrentHashMap<>();
  private final Set<OpenFile> unsynced = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasNewFiles = new AtomicBoolean();

  /** Hears of each write before it is made. */
  public interface Witness {
    void wrote(long offset, int length);
  }

  public DiskPageFile(Path directory) {
    this(CacheDisk.LOCAL, directory);
  }

  DiskPageFile(CacheDisk disk, Path directory) {
    this(disk, directory, (offset, length) -> {});
  }

  private DiskPageFile(CacheDisk disk, Path directory, Witness witness) {
    this.disk = disk;
    this.directory = directory;
    this.witness = witness;
  }

  /** Use that instead of this, which must be unused. */
  public DiskPageFile seenBy(Witness other) {
    return new DiskPageFile(disk, directory, other);
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    try {
      channelAt(offset).read(inPart(offset), into);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    witness.wrote(offset, from.remaining());
    try {
      OpenFile channel = channelAt(offset);
      channel.write(inPart(offset), from);
      unsynced.add(channel);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void truncate(long offset) {
    try {
      channelAt(offset).truncate(inPart(offset));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives up the parts that another file lacks, and what is beyond the lengths of the others. */
  public void shrinkTo(Map<Integer, Long> others) {
    keepOnly(others::containsKey);
    lengths()
        .forEach(
            (part, length) -> {
              long theirs = others.getOrDefault(part, length);
              if (theirs < length) {
                truncate(PageFile.startOf(part) + theirs);
              }
            });
  }

  private static long inPart(long offset) {
    return offset - PageFile.startOf(PageFile.partOf(offset));
  }

  private OpenFile channelAt(long offset) {
    return channels.computeIfAbsent(PageFile.partOf(offset), this::open);
  }

  private OpenFile open(int part) {
    try {
      OpenFile channel = disk.open(fileOf(part));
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
      for (OpenFile channel : Set.copyOf(unsynced)) {
        unsynced.remove(channel);
        force(channel);
      }
      if (hasNewFiles.getAndSet(false)) {
        disk.syncDirectory(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void force(OpenFile channel) throws IOException {
    try {
      channel.sync();
    } catch (ClosedChannelException e) {
      // Unless its part has just been deleted, the writes may be lost.
      if (channels.containsValue(channel)) {
        throw e;
      }
    }
  }

  /**
   * Of each extent of one part: its offset, its length and its bytes. It leaves no channel open,
   * and makes no file. What is not there reads as zeros.
   */
  byte[] pack(List<PageSet.Extent> extents) {
    int size = extents.stream().mapToInt(each -> Long.BYTES + Integer.BYTES + each.length()).sum();
    ByteBuffer packed = ByteBuffer.allocate(size);
    Map<Long, ByteBuffer> places = new LinkedHashMap<>();
    for (PageSet.Extent extent : extents) {
      packed.putLong(extent.offset()).putInt(extent.length());
      places.put(extent.offset(), take(packed, extent.length()));
    }
    peekAll(PageFile.partOf(extents.get(0).offset()), places);
    return packed.array();
  }

  /** Writes what another file has packed. */
  void unpack(byte[] packed) {
    for (ByteBuffer left = ByteBuffer.wrap(packed); left.hasRemaining(); ) {
      write(left.getLong(), take(left, left.getInt()));
    }
  }

  private static ByteBuffer take(ByteBuffer from, int length) {
    ByteBuffer taken = from.slice(from.position(), length);
    from.position(from.position() + length);
    return taken;
  }

  private void peekAll(int part, Map<Long, ByteBuffer> byOffset) {
    try (OpenFile channel = disk.openToRead(fileOf(part))) {
      for (var place : byOffset.entrySet()) {
        channel.read(inPart(place.getKey()), place.getValue());
      }
    } catch (NoSuchFileException inNoSnapshot) {
      // It reads as zeros.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By part, the length of its file. */
  public Map<Integer, Long> lengths() {
    Map<Integer, Long> lengths = new TreeMap<>();
    try {
      for (Path file : disk.list(directory)) {
        lengths.put(Integer.valueOf(file.getFileName().toString()), disk.length(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lengths;
  }

  @Override
  public void keepOnly(IntPredicate parts) {
    try {
      for (int part : lengths().keySet()) {
        if (!parts.test(part)) {
          OpenFile channel = channels.remove(part);
          if (channel != null) {
            unsynced.remove(channel);
            channel.close();
          }
          disk.delete(fileOf(part));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (OpenFile channel : channels.values()) {
      channel.close();
    }
    channels.clear();
    unsynced.clear();
  }
}
