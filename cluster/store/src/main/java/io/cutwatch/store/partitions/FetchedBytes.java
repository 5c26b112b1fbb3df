package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.Memtable;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.wire.Clock;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What mirrors have got from other stores, on disk, so that no reader waits for those bytes again.
 * It is a cache: it syncs nothing, counts as no copy, and whatever it lacks, loses or cannot write
 * is fetched again. For the store's thread, except where noted.
 */
public final class FetchedBytes {
  public static final String DIRECTORY = "fetched";
  public static final long IDLE_MILLIS = 120_000;

  private static final Logger LOG = LoggerFactory.getLogger(FetchedBytes.class);
  private static final long TEND_MILLIS = 1_000;
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** It takes so little of the free space, and so shrinks to nothing as the disk fills. */
  private static final int FREE_PER_TAKEN = 4;

  private static final class Kept {
    final RunStorage run;
    final CacheFile file;
    volatile long usedMillis;

    /** It waits to be deleted. */
    volatile boolean damaged;

    Kept(RunStorage run, CacheFile file, long nowMillis) {
      this.run = run;
      this.file = file;
      usedMillis = nowMillis;
    }
  }

  private final Disk disk;
  private final Worker writer;
  private final Clock clock;
  private final int blockBytes;

  /** The oldest first. Only the writer changes it. */
  private final List<Kept> files = new CopyOnWriteArrayList<>();

  private long filesMade;
  private long tendAtMillis;

  /** Removes what the last start left. */
  public FetchedBytes(Disk disk, Worker writer, Clock clock, int blockBytes) {
    this.disk = disk;
    this.writer = writer;
    this.clock = clock;
    this.blockBytes = blockBytes;
    try {
      if (disk.list("").contains(DIRECTORY)) {
        disk.delete(DIRECTORY);
      }
    } catch (IOException e) {
      LOG.warn("Cannot remove the store's directory {}: {}", DIRECTORY, e.toString());
    }
  }

  /** Has its writer get some tables and keep them, if it can. Then it says that it is done. */
  void keep(RunStorage run, Supplier<List<Memtable>> tables, Runnable done) {
    inBackground(() -> write(run, tables.get()), done);
  }

  private void inBackground(Worker.Job<Boolean> job, Runnable done) {
    writer.submit(
        job,
        result -> done.run(),
        failure -> {
          LOG.debug("Cannot keep or drop fetched history", failure);
          done.run();
        });
  }

  /** A file that fails keeps its number for the next, in case it could not be deleted either. */
  private boolean write(RunStorage run, List<Memtable> tables) throws IOException {
    String name = DIRECTORY + "/" + filesMade;
    if (!makeRoom(tables.stream().mapToLong(Memtable::size).sum())) {
      return false;
    }
    try {
      CacheFile file = CacheFile.write(disk, name, blockBytes, run, tables);
      if (file != null) {
        filesMade++;
        files.add(new Kept(run, file, clock.millis()));
      }
      return true;
    } catch (IOException e) {
      disk.delete(name);
      throw e;
    }
  }

  /** Drops the oldest files until so many more bytes fit, and says whether they do. */
  private boolean makeRoom(long bytes) throws IOException {
    while (!files.isEmpty() && !hasRoom(bytes)) {
      drop(files.get(0));
    }
    return hasRoom(bytes);
  }

  private boolean hasRoom(long bytes) {
    long taken = diskBytes();
    return taken + bytes <= (disk.freeBytes() + taken) / FREE_PER_TAKEN
        && heapBytes() <= MAX_HEAP_BYTES;
  }

  private void drop(Kept kept) throws IOException {
    disk.delete(kept.file.name());
    files.remove(kept);
  }

  /** Drops what nobody reads any more, and gives back space as the disk fills. */
  public void tick() {
    long now = clock.millis();
    if (!files.isEmpty() && now >= tendAtMillis) {
      tendAtMillis = Long.MAX_VALUE;
      inBackground(() -> tend(now), () -> tendAtMillis = now + TEND_MILLIS);
    }
  }

  /** A checker that is far behind has yet to come to the files after the one that it reads. */
  private boolean tend(long nowMillis) throws IOException {
    Set<RunStorage> beingRead = new HashSet<>();
    for (Kept kept : files) {
      if (nowMillis - kept.usedMillis < IDLE_MILLIS) {
        beingRead.add(kept.run);
      }
      if (kept.damaged || kept.run.cache == null || !beingRead.contains(kept.run)) {
        drop(kept);
      }
    }
    return makeRoom(0);
  }

  /** Fills in what it has. Any thread may call this. */
  void read(RunStorage run, Read read) {
    for (var newer = files.iterator(); newer.hasNext() && !read.isDone(); ) {
      Kept kept = newer.next();
      try {
        if (kept.run == run && !kept.damaged && kept.file.read(read)) {
          kept.usedMillis = clock.millis();
        }
      } catch (IOException e) {
        LOG.debug("Cannot read fetched history", e);
        kept.damaged = true;
      }
    }
  }

  public long diskBytes() {
    return files.stream().mapToLong(kept -> kept.file.bytes()).sum();
  }

  private long heapBytes() {
    return files.stream().mapToLong(kept -> kept.file.heapBytes()).sum();
  }
}
