package io.cutwatch.store.mirror;

import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.wire.Clock;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What mirrors have fetched from other stores, on disk, so that a checker that is far behind waits
 * for each byte only once. It is a cache: it syncs nothing, counts as no copy, and whatever it
 * lacks, loses or cannot write is fetched again. For the store's thread, except where noted.
 */
public final class FetchedBytes {
  static final String DIRECTORY = "fetched";
  static final long IDLE_MILLIS = 120_000;
  static final int MAX_UNWRITTEN_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(FetchedBytes.class);
  private static final long TEND_MILLIS = 1_000;
  private static final int FILE_BYTES = 16 << 20;
  private static final int BLOCK_BYTES = 4 << 10;
  private static final int HEAP_PER_PIECE = 160;
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** It takes so little of the free space, and so shrinks to nothing as the disk fills. */
  private static final int FREE_PER_TAKEN = 4;

  /** A mirror's number keeps it from the bytes of an earlier run of the same name. */
  private record Key(long mirror, long history, long offset) {
    static final Comparator<Key> ORDER =
        Comparator.comparingLong(Key::mirror)
            .thenComparingLong(Key::history)
            .thenComparingLong(Key::offset);

    boolean isBeside(Key other) {
      return mirror == other.mirror && history == other.history;
    }

    Key at(long other) {
      return new Key(mirror, history, other);
    }
  }

  /** Consecutive bytes in a file, with a checksum for each block. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Piece(CacheFile file, long position, long from, long to, int[] checksums) {}

  private static final class CacheFile {
    final String name;
    final List<Key> keys = new ArrayList<>();
    long bytes;
    long heapBytes;
    volatile long usedMillis;

    CacheFile(long number) {
      name = DIRECTORY + "/" + number;
    }
  }

  private final Disk disk;
  private final Worker writer;
  private final Clock clock;

  /** No two overlap. Only the writer adds to it. */
  private final NavigableMap<Key, Piece> pieces = new ConcurrentSkipListMap<>(Key.ORDER);

  // These three are the writer's. The oldest file is first.
  private final Deque<CacheFile> files = new ArrayDeque<>();
  private long filesMade;
  private long heapBytes;

  private final AtomicLong diskBytes = new AtomicLong();
  private long unwrittenBytes;
  private long tendAtMillis;

  /** Removes what the last start left. */
  public FetchedBytes(Disk disk, Worker writer, Clock clock) {
    this.disk = disk;
    this.writer = writer;
    this.clock = clock;
    try {
      if (disk.list("").contains(DIRECTORY)) {
        disk.delete(DIRECTORY);
      }
    } catch (IOException e) {
      LOG.warn("Cannot remove the store's directory {}: {}", DIRECTORY, e.toString());
    }
  }

  /** Keeps a copy of these bytes, unless the disk is too slow for them. */
  void keep(long mirror, long history, long offset, byte[] bytes, int start, int length) {
    if (unwrittenBytes + length > MAX_UNWRITTEN_BYTES) {
      return;
    }
    unwrittenBytes += length;
    writer.submit(
        () -> {
          writeWhatIsNew(new Key(mirror, history, offset), bytes, start, length);
          return true;
        },
        done -> unwrittenBytes -= length,
        failure -> {
          unwrittenBytes -= length;
          LOG.debug("Cannot keep fetched history", failure);
        });
  }

  private void writeWhatIsNew(Key first, byte[] bytes, int start, int length) throws IOException {
    long end = first.offset + length;
    for (long from = first.offset; from < end; ) {
      Key key = first.at(from);
      Piece kept = pieceAt(key);
      if (kept != null) {
        from = kept.to;
        continue;
      }
      Key next = pieces.higherKey(key);
      long to = next != null && next.isBeside(key) ? Math.min(end, next.offset) : end;
      int at = start + (int) (from - first.offset);
      write(key, Arrays.copyOfRange(bytes, at, at + (int) (to - from)));
      from = to;
    }
  }

  private void write(Key key, byte[] bytes) throws IOException {
    if (!makeRoom(bytes.length)) {
      return;
    }
    if (files.isEmpty() || files.getLast().bytes >= FILE_BYTES) {
      files.add(new CacheFile(filesMade++));
    }
    CacheFile file = files.getLast();
    long position = file.bytes;
    file.usedMillis = clock.millis();
    // Counted first, since a write that fails may have taken the space.
    file.bytes += bytes.length;
    diskBytes.addAndGet(bytes.length);
    disk.write(file.name, position, bytes, bytes.length);

    int[] checksums = new int[(bytes.length + BLOCK_BYTES - 1) / BLOCK_BYTES];
    Arrays.setAll(checksums, block -> checksum(bytes, block));
    long heap = HEAP_PER_PIECE + (long) Integer.BYTES * checksums.length;
    file.heapBytes += heap;
    heapBytes += heap;
    file.keys.add(key);
    pieces.put(key, new Piece(file, position, key.offset, key.offset + bytes.length, checksums));
  }

  /** Drops the oldest files until so many more bytes fit, and says whether they do. */
  private boolean makeRoom(int length) throws IOException {
    long limit = (disk.freeBytes() + diskBytes()) / FREE_PER_TAKEN;
    while (!files.isEmpty() && (diskBytes() + length > limit || heapBytes > MAX_HEAP_BYTES)) {
      drop(files.getFirst());
    }
    return length <= limit;
  }

  private void drop(CacheFile file) throws IOException {
    disk.delete(file.name);
    file.keys.forEach(key -> pieces.computeIfPresent(key, (k, at) -> at.file == file ? null : at));
    files.remove(file);
    heapBytes -= file.heapBytes;
    diskBytes.addAndGet(-file.bytes);
  }

  /** Drops what nobody reads any more, and gives back space as the disk fills. */
  public void tick() {
    long now = clock.millis();
    if (diskBytes() == 0 || now < tendAtMillis) {
      return;
    }
    tendAtMillis = Long.MAX_VALUE;
    writer.submit(
        () -> {
          for (CacheFile file : List.copyOf(files)) {
            if (now - file.usedMillis >= IDLE_MILLIS) {
              drop(file);
            }
          }
          return makeRoom(0);
        },
        done -> tendAtMillis = now + TEND_MILLIS,
        failure -> {
          tendAtMillis = now + TEND_MILLIS;
          LOG.debug("Cannot drop fetched history", failure);
        });
  }

  /** Fills in what it has, up to the first byte that it lacks. Any thread may call this. */
  void read(long mirror, Read read) {
    while (!read.isDone()) {
      long from = read.firstMissing(read.from);
      Piece piece = pieceAt(new Key(mirror, read.history, from));
      if (piece == null) {
        return;
      }
      try {
        read(piece, from, read);
      } catch (IOException e) {
        LOG.debug("Cannot read fetched history", e);
        pieces.remove(new Key(mirror, read.history, piece.from), piece); // The next fetch is kept.
        return;
      }
    }
  }

  private void read(Piece piece, long from, Read read) throws IOException {
    int firstBlock = (int) ((from - piece.from) / BLOCK_BYTES);
    int lastBlock = (int) ((Math.min(read.to, piece.to) - 1 - piece.from) / BLOCK_BYTES);
    long start = (long) firstBlock * BLOCK_BYTES;
    long end = Math.min(piece.to - piece.from, (lastBlock + 1L) * BLOCK_BYTES);
    byte[] bytes = disk.read(piece.file.name, piece.position + start, (int) (end - start));
    for (int block = firstBlock; block <= lastBlock; block++) {
      if (checksum(bytes, block - firstBlock) != piece.checksums[block]) {
        throw new IOException(piece.file.name + " is damaged");
      }
    }
    piece.file.usedMillis = clock.millis();
    read.offer(piece.from + start, bytes, 0, bytes.length);
  }

  private @Nullable Piece pieceAt(Key key) {
    Map.Entry<Key, Piece> floor = pieces.floorEntry(key);
    return floor != null && floor.getKey().isBeside(key) && floor.getValue().to > key.offset
        ? floor.getValue()
        : null;
  }

  private static int checksum(byte[] bytes, int block) {
    int start = block * BLOCK_BYTES;
    return Records.checksum(bytes, start, Math.min(BLOCK_BYTES, bytes.length - start));
  }

  public long diskBytes() {
    return diskBytes.get();
  }
}
