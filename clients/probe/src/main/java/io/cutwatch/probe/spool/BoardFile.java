package io.cutwatch.probe.spool;

import io.cutwatch.probe.StampBoard;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.Warnings;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A run's board, which all its processes on this host map. It has no locks: a writer claims a piece
 * of a ring, fills it, and then enters it in an index. Whatever a kill or a stalled writer leaves
 * half written fails its check.
 *
 * <pre>
 * bytes claimed so far (8), in a page of its own | index | room for a record to overhang | ring
 * index:  buckets of 8 entries (8 each): where a record ends, counted as the claims are, or 0
 * record: stamp, padded in front to whole words | id (8) | length (4) | check (4)
 * </pre>
 */
final class BoardFile implements StampBoard {
  static final String NAME = "board";
  static final String AGENTS_NAME = "agents";
  static final int RING_BYTES = 2 << 20;
  static final int MOST_STAMP_BYTES = 64 << 10;

  private static final int BUCKET_BITS = 14;
  private static final int BUCKET_BYTES = 8 * Long.BYTES;
  private static final int FOOT_BYTES = 16;
  private static final int CLAIMED_AT = 0;
  private static final int INDEX_AT = 4096;

  /** A record ends in the ring, and may begin before it. */
  private static final int RING_AT =
      INDEX_AT + (BUCKET_BYTES << BUCKET_BITS) + MOST_STAMP_BYTES + FOOT_BYTES;

  private static final int FILE_BYTES = RING_AT + RING_BYTES;
  private static final int AGENTS_BYTES = 4 << 20;
  private static final byte[] NO_BYTES = {};
  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Path file;
  private final ByteBuffer map;

  private BoardFile(Path file, ByteBuffer map) {
    this.file = file;
    this.map = map.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** If the file cannot be had, as on a full disk, it warns and returns a board that keeps none. */
  static StampBoard openOrCreate(Path file) {
    ByteBuffer map = map(file, FILE_BYTES);
    return map == null ? NONE : new BoardFile(file, map);
  }

  @Override
  public @Nullable ByteBuffer agentsMemory() {
    return map(file.resolveSibling(AGENTS_NAME), AGENTS_BYTES);
  }

  private static @Nullable ByteBuffer map(Path file, int bytes) {
    boolean interrupted = Thread.interrupted(); // It would fail a channel.
    try {
      if (!Files.exists(file)) {
        if (Files.exists(file.resolveSibling(SpoolRun.FINISHED_FILE))) {
          return null; // No shipper would delete it.
        }
        create(file, bytes);
      }
      try (var channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        if (channel.size() != bytes) {
          throw new IOException("it has " + channel.size() + " bytes, not " + bytes);
        }
        return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
      }
    } catch (IOException | UnsupportedOperationException e) {
      Warnings.warn("cannot use " + file + ", so a signal with no stamp will be a doubt: " + e);
      return null;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Every byte is written first, since a store to a hole would crash on a full disk. */
  private static void create(Path file, int bytes) throws IOException {
    Path draft = file.resolveSibling(Long.toHexString(Host.randomLong()) + ".draft");
    try {
      PrivateFiles.create(draft);
      CopyOnWrite.turnOff(draft);
      try (OutputStream out = Files.newOutputStream(draft, StandardOpenOption.WRITE)) {
        byte[] zeros = new byte[SpoolFile.BLOCK_BYTES];
        for (int left = bytes; left > 0; left -= zeros.length) {
          out.write(zeros, 0, Math.min(left, zeros.length));
        }
      }
      Files.createLink(file, draft); // A rename would replace one that others have mapped.
    } catch (FileAlreadyExistsException anotherWasFirst) {
      return;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  @Override
  public void put(long id, byte[] stamp) {
    if (stamp.length > MOST_STAMP_BYTES) {
      return;
    }
    long bytes = (((long) stamp.length + Long.BYTES - 1) & -Long.BYTES) + FOOT_BYTES;
    long end = (long) WORDS.getAndAdd(map, CLAIMED_AT, bytes) + bytes;
    int foot = footOf(end);
    map.put(foot - stamp.length, stamp);
    map.putLong(foot, id).putInt(foot + 8, stamp.length).putInt(foot + 12, check(id, stamp));
    enter(bucketOf(id), end);
  }

  /** Takes the place of the bucket's oldest entry. */
  private void enter(int bucket, long end) {
    int oldestAt;
    long oldest;
    do {
      oldestAt = bucket;
      oldest = Long.MAX_VALUE;
      for (int at = bucket; at < bucket + BUCKET_BYTES; at += Long.BYTES) {
        long entry = (long) WORDS.getVolatile(map, at);
        if (entry <= oldest) {
          oldestAt = at;
          oldest = entry;
        }
      }
    } while (!WORDS.compareAndSet(map, oldestAt, oldest, end));
  }

  @Override
  public byte @Nullable [] get(long id) {
    int bucket = bucketOf(id);
    for (int at = bucket; at < bucket + BUCKET_BYTES; at += Long.BYTES) {
      long end = (long) WORDS.getVolatile(map, at);
      int foot = footOf(end);
      int length = end != 0 && map.getLong(foot) == id ? map.getInt(foot + 8) : -1;
      if (length >= 0 && length <= MOST_STAMP_BYTES) {
        byte[] stamp = new byte[length];
        map.get(foot - length, stamp);
        if (map.getInt(foot + 12) == check(id, stamp)) {
          return stamp;
        }
      }
    }
    return null;
  }

  /** A bucket loses its oldest entry first, so one with an entry as old has lost no newer one. */
  @Override
  public boolean wouldStillHave(long id, long earlierId) {
    long earlier =
        entries(earlierId).filter(end -> map.getLong(footOf(end)) == earlierId).max().orElse(0);
    return earlier != 0 && get(earlierId) != null && entries(id).anyMatch(end -> end <= earlier);
  }

  /** A bucket with a free place has lost no entry, and a ring in its first round no record. */
  @Override
  public boolean neverHad(long id) {
    return get(id) == null
        && entries(id).anyMatch(end -> end == 0)
        && (long) WORDS.getVolatile(map, CLAIMED_AT) < RING_BYTES;
  }

  private LongStream entries(long id) {
    int bucket = bucketOf(id);
    return IntStream.range(0, BUCKET_BYTES / Long.BYTES)
        .mapToLong(index -> (long) WORDS.getVolatile(map, bucket + index * Long.BYTES));
  }

  private static int footOf(long end) {
    return RING_AT + (int) (end & (RING_BYTES - 1)) - FOOT_BYTES;
  }

  private static int bucketOf(long id) {
    return INDEX_AT + (int) (Hash.of(id, NO_BYTES, 0) >>> (Long.SIZE - BUCKET_BITS)) * BUCKET_BYTES;
  }

  private static int check(long id, byte[] stamp) {
    return (int) (Hash.of(id, stamp, stamp.length) >>> 32);
  }
}
