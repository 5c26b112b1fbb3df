package io.cutwatch.server.rocksdb;

import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES;

import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.RowCounts;
import io.cutwatch.ledger.Table;
import io.cutwatch.ledger.TableFailure;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Daemons;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A table in RocksDB, in about 64 MiB of memory however large it grows. Its directory is scratch:
 * it starts empty, and only what {@link #save} writes is durable.
 *
 * <p>A call of RocksDB with cold caches takes 0.1 ms. So a filter answers for most absent keys, and
 * small writes gather in the heap, where those who wait for a new detection then find it.
 */
public final class DiskTable implements Table {
  private static final Logger LOG = LoggerFactory.getLogger(DiskTable.class);
  private static final long WRITE_BUFFER_BYTES = 16 << 20;
  private static final long CACHE_BYTES = 32 << 20;

  /** Less is left to the compactions that come anyway. */
  private static final long WORTH_RECLAIMING_BYTES = 1 << 20;

  private static final int GATHERED_ENTRIES = 256;
  private static final int GATHERED_BYTES = 256 << 10;

  private volatile KeyFilter keys = new KeyFilter();

  /** An entry leaves it only once it is in the database. Changes hold {@link #gathering}. */
  private final Map<ByteBuffer, byte[]> gathered = new ConcurrentHashMap<>();

  private final Object gathering = new Object();
  private final LongAdder calls = new LongAdder();
  private long gatheredBytes;
  private final Path files;
  private final Cache cache;
  private final Filter filter;
  private final Options options;
  private final WriteOptions unlogged;

  /** Using a closed database would crash the JVM, so closing waits for its users. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private @Nullable RocksDB database;
  private volatile boolean failed;
  private volatile boolean shrunk;

  private interface Use<T extends @Nullable Object> {
    T of(RocksDB database) throws RocksDBException;
  }

  public DiskTable(Path directory) {
    this(directory, table -> table.restore(null));
  }

  /** A table that counts as {@linkplain #hasFailed failed} until its first {@link #restore}. */
  public static DiskTable unopened(Path directory) {
    return new DiskTable(directory, table -> table.failed = true);
  }

  private DiskTable(Path directory, Consumer<DiskTable> start) {
    requireUsable(directory);
    files = directory.resolve("table");
    loadLibrary(directory);
    cache = new LRUCache(CACHE_BYTES, 2);
    filter = new BloomFilter(10);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setAvoidFlushDuringShutdown(true)
            .setAllowFAllocate(false)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setCacheIndexAndFilterBlocks(true)
                    .setFilterPolicy(filter));
    unlogged = new WriteOptions().setDisableWAL(true);
    start.accept(this);
  }

  /** RocksDB gets a path in JNI's form of UTF-8, which spells such characters another way. */
  public static void requireUsable(Path directory) {
    if (!directory.toAbsolutePath().toString().codePoints().allMatch(Character::isBmpCodePoint)) {
      throw new BadInputException(
          directory.toAbsolutePath()
              + ": RocksDB cannot use a path with a character above U+FFFF, such as an emoji");
    }
  }

  /**
   * Unless it is on java.library.path, the library is unpacked: here, so that no kill leaves it in
   * /tmp, unless this disk is full.
   */
  private static void loadLibrary(Path directory) {
    try {
      Files.createDirectories(directory);
      NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    } catch (IOException e) {
      LOG.debug("RocksDB's library cannot be unpacked in {}", directory, e);
      RocksDB.loadLibrary();
    }
  }

  /** A ledger for one process, whose detections go to this directory once they are many. */
  public static LocalLedger spillingLedger(Path directory) {
    return LocalLedger.spillingTo(() -> new DiskTable(directory));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (!keys.mayHave(key)) {
      return null;
    }
    byte[] recent = gathered.get(ByteBuffer.wrap(key));
    return recent != null ? recent : this.<byte @Nullable []>use(db -> db.get(key));
  }

  @Override
  public byte @Nullable [] first(byte[] from, byte[] to) {
    byte[] recent = gathered.get(ByteBuffer.wrap(from));
    if (recent != null) {
      return recent;
    }
    List<byte[]> found = new ArrayList<>(1);
    scan(from, to, (key, value) -> !found.add(value));
    return found.isEmpty() ? null : found.get(0);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    write(List.of());
    use(
        db -> {
          scan(db, from, to, visitor);
          return db;
        });
  }

  private static void scan(RocksDB db, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    try (var end = new Slice(to);
        var range = new ReadOptions();
        RocksIterator cursor = db.newIterator(range.setIterateUpperBound(end))) {
      cursor.seek(from);
      while (cursor.isValid() && visitor.test(cursor.key(), cursor.value())) {
        cursor.next();
      }
      cursor.status();
    }
  }

  @Override
  public void putAll(List<Map.Entry<byte[], byte[]>> entries) {
    synchronized (gathering) {
      for (Map.Entry<byte[], byte[]> entry : entries) {
        keys.add(entry.getKey());
        gatheredBytes += entry.getValue().length;
      }
      if (gathered.size() + entries.size() > GATHERED_ENTRIES || gatheredBytes > GATHERED_BYTES) {
        write(entries);
      } else {
        entries.forEach(entry -> gathered.put(ByteBuffer.wrap(entry.getKey()), entry.getValue()));
      }
    }
  }

  /** Writes what has gathered, and then these. */
  @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
  private void write(List<Map.Entry<byte[], byte[]>> entries) {
    synchronized (gathering) {
      if (gathered.isEmpty() && entries.isEmpty()) {
        return;
      }
      use(
          db -> {
            try (var batch = new WriteBatch()) {
              for (Map.Entry<ByteBuffer, byte[]> entry : gathered.entrySet()) {
                batch.put(entry.getKey().array(), entry.getValue());
              }
              for (Map.Entry<byte[], byte[]> entry : entries) {
                batch.put(entry.getKey(), entry.getValue());
              }
              db.write(unlogged, batch);
            }
            return db;
          });
      gathered.clear();
      gatheredBytes = 0;
    }
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    write(List.of());
    use(
        db -> {
          db.deleteRange(unlogged, from, to);
          return db;
        });
  }

  /** Compacts the range on another thread, since that may take seconds. */
  @Override
  public void reclaim(byte[] from, byte[] to) {
    if (sizeOf(from, to) >= WORTH_RECLAIMING_BYTES) {
      Daemons.start("ledger-reclaim", () -> compact(from, to));
    }
  }

  /** Roughly, and with what has been deleted but not yet compacted. */
  private long sizeOf(byte[] from, byte[] to) {
    try (var start = new Slice(from);
        var end = new Slice(to)) {
      List<Range> range = List.of(new Range(start, end));
      return use(db -> db.getApproximateSizes(range, INCLUDE_FILES, INCLUDE_MEMTABLES))[0];
    }
  }

  private void compact(byte[] from, byte[] to) {
    try (var all = new CompactRangeOptions()) {
      all.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      use(
          db -> {
            db.compactRange(db.getDefaultColumnFamily(), from, to, all);
            return db;
          });
      shrunk = true;
    } catch (TableFailure e) {
      LOG.debug("A deleted range was not compacted", e); // The table has failed, or is closed.
    }
  }

  /** Space has been {@linkplain #reclaim reclaimed} since the last {@link #save}. */
  public boolean hasShrunk() {
    return shrunk;
  }

  /** Writes a durable copy, mostly of hard links, into a directory that must not exist yet. */
  public void save(Path target) {
    shrunk = false;
    write(List.of());
    use(
        db -> {
          try (var flush = new FlushOptions();
              Checkpoint checkpoint = Checkpoint.create(db)) {
            db.flush(flush);
            checkpoint.createCheckpoint(target.toString());
          }
          return db;
        });
    try {
      for (Path file : Directories.list(target)) {
        Directories.sync(file); // RocksDB has not synced those that came with a restore.
      }
    } catch (IOException e) {
      throw failure(e); // A second sync of the same file would succeed, and write nothing.
    }
  }

  /** Such a file never changes. */
  public static boolean holdsRows(Path file) {
    return file.toString().endsWith(".sst");
  }

  /**
   * Reads all of a saved copy, which must have these rows, and changes nothing.
   *
   * @throws DamagedFileException if its bytes are wrong, and not merely out of reach
   */
  public static void verify(Path saved, RowCounts expected) throws IOException {
    try (var plain = new Options();
        RocksDB copy = RocksDB.openReadOnly(plain, saved.toString())) {
      copy.verifyChecksum();
      Optional<String> lacking = expected.lackingIn((from, to, row) -> scan(copy, from, to, row));
      if (lacking.isPresent()) {
        throw new DamagedFileException(saved + " is damaged: it lacks " + lacking.get());
      }
    } catch (RocksDBException e) {
      String cause = String.valueOf(e.getMessage());
      boolean corrupt = e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
      // RocksDB calls a file corrupt that it failed to open, and then gives the system's reason.
      if (cause.contains("No such file") || (corrupt && !cause.contains("IO error"))) {
        throw new DamagedFileException(saved + ": " + cause);
      }
      throw new IOException(saved + ": " + cause, e);
    }
  }

  /**
   * Replaces the content with a saved copy that has been {@linkplain #verify verified}, or with
   * nothing.
   */
  public void restore(@Nullable Path saved) {
    synchronized (gathering) {
      gathered.clear();
      gatheredBytes = 0;
      reopen(saved);
    }
  }

  private void reopen(@Nullable Path saved) {
    lock.writeLock().lock();
    try {
      closeDatabase();
      Directories.deleteTree(files);
      Files.createDirectories(files);
      for (Path file : saved == null ? List.<Path>of() : Directories.list(saved)) {
        Path copy = files.resolve(file.getFileName());
        if (holdsRows(file)) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
      database = RocksDB.open(options, files.toString());
      learnKeys(database);
      failed = false;
    } catch (IOException | UncheckedIOException | RocksDBException e) {
      throw failure(e);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void learnKeys(RocksDB db) throws RocksDBException {
    if (db.getLongProperty("rocksdb.estimate-num-keys") > KeyFilter.CAPACITY) {
      keys.fill();
      return;
    }
    var restored = new KeyFilter();
    try (var once = new ReadOptions();
        RocksIterator cursor = db.newIterator(once.setFillCache(false))) {
      for (cursor.seekToFirst(); cursor.isValid(); cursor.next()) {
        restored.add(cursor.key());
      }
      cursor.status();
    }
    keys = restored;
  }

  /** How often RocksDB has been asked to read or write. */
  long calls() {
    return calls.sum();
  }

  private <T extends @Nullable Object> T use(Use<T> use) {
    calls.increment();
    lock.readLock().lock();
    try {
      if (database == null) {
        throw new TableFailure(new IOException("the ledger is closed"));
      }
      return use.of(database);
    } catch (RocksDBException e) {
      throw failure(e);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** A read or write has failed since the last {@link #restore}. */
  public boolean hasFailed() {
    return failed;
  }

  private TableFailure failure(Exception cause) {
    failed = true;
    return new TableFailure(new IOException(files + ": " + cause.getMessage(), cause));
  }

  private void closeDatabase() {
    if (database != null) {
      database.close();
      database = null;
    }
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      closeDatabase();
      unlogged.close();
      options.close();
      filter.close();
      cache.close();
    } finally {
      lock.writeLock().unlock();
    }
  }
}
