package io.cutwatch.store;

import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.DiskHealth;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.Encoder;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the new pages of all streams safe with one sync.
 *
 * <p>A new file starts with every page that is not yet confirmed. The older files are then spent:
 * they can go once all that is confirmed is in segments. A new file overwrites the {@link #SPARE}
 * if there is one, since a sync that need not grow a file costs far less.
 */
final class WriteAheadLog {
  /** A full file that is no longer needed. */
  static final String SPARE = "spare-pages";

  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  private record Pending(Stream stream, List<Stretch> stretches) {}

  private final Disk disk;
  private final Worker worker;
  private final StoreCatalog catalog;
  private final Consumer<List<Stream>> onSynced;
  private final DiskHealth health;
  private final Encoder encoder = new Encoder();
  private final List<LogFile> sealed = new ArrayList<>();
  private final List<LogFile> spent = new ArrayList<>();
  private final List<String> unreadable = new ArrayList<>();
  private final List<LogFile> damaged = new ArrayList<>();
  private final List<Stream> waiting = new ArrayList<>();
  private LogFile open = new LogFile(0, 0);

  /** The open file's handle, which is the worker's while it is writing. */
  private Disk.@Nullable OpenFile handle;

  private long carriedBytes;
  private long unsyncedBytes;

  private boolean writing;
  private boolean sealWanted;
  private boolean closeWanted;

  /** {@code onSynced} hears of the streams that each sync has moved on. */
  WriteAheadLog(
      Disk disk,
      Worker worker,
      Clock clock,
      StoreCatalog catalog,
      Consumer<List<Stream>> onSynced) {
    this.disk = disk;
    this.worker = worker;
    this.catalog = catalog;
    this.onSynced = onSynced;
    this.health = new DiskHealth("write its log", clock);
  }

  /** Replays the files from before a restart. */
  void recover() throws IOException {
    var replay = new LogReplay(catalog);
    for (LogFile file : LogFile.on(disk)) {
      try {
        if (file.replay(disk, replay)) {
          LOG.warn(
              "{} is damaged. The store takes its sound records, sets it aside, and will fetch what it lacks",
              file.name());
          damaged.add(file);
        }
        sealed.add(file);
      } catch (DamageException e) {
        // The error may pass, so the file is never spent, and the next start tries it again.
        LOG.warn("{}. The store keeps it, and will fetch what it lacks", e.getMessage());
        unreadable.add(file.name());
      }
      open = new LogFile(file.number() + 1, 0);
    }
    if (open.number() == 0 && disk.size(SPARE) > 0) {
      disk.delete(
          SPARE); // The numbers start again, so its stale records could pass for sound ones.
    }
    catalog.streams().forEach(Stream::passOverConfirmed);
    syncUnconfirmedAgain();
    seal();
  }

  /**
   * After a failed sync, Linux keeps the bytes readable and never writes them. So a replayed page
   * counts as synced only once another file has it.
   */
  private void syncUnconfirmedAgain() {
    List<Stretch> stretches = new ArrayList<>();
    for (Stream stream : catalog.streams()) {
      for (long at = stream.handed(); at < stream.next(); ) {
        Stretch stretch = stream.stretch(at, stream.next(), LogFile.RECORD_BYTES);
        stretches.add(stretch);
        at = stretch.end();
      }
    }
    if (stretches.isEmpty()) {
      return;
    }
    // They may have been confirmed, so a few may use the ledger's room rather than stay unread.
    boolean few = stretches.stream().mapToLong(Stretch::bytes).sum() <= LogFile.RECORD_BYTES;
    try (Disk.OpenFile file = (few ? disk.forFreeing() : disk).open(open.name())) {
      sealed.add(open.append(disk, file, stretches, encoder));
      open = new LogFile(open.number() + 1, 0);
      catalog.streams().forEach(stream -> stream.synced = stream.next());
    } catch (IOException e) {
      LOG.warn("The last pages of the log wait until the disk takes them: {}", e.toString());
    }
  }

  /** Call when a stream may have pages to keep that the log has not had. */
  void offer(Stream stream, long newBytes) {
    if (stream.logged < stream.kept) {
      unsyncedBytes += newBytes;
      if (!stream.awaitingLog) {
        stream.awaitingLog = true;
        waiting.add(stream);
      }
    }
  }

  /** Whether {@link #flush} would start a write. After a failure it tries even with no page. */
  boolean canFlush() {
    return !writing && (!waiting.isEmpty() || health.problem() != null) && !health.isResting();
  }

  void flush() {
    if (!canFlush()) {
      return;
    }
    List<Pending> batch = new ArrayList<>(waiting.size());
    List<Stretch> stretches = new ArrayList<>(waiting.size());
    for (Stream stream : waiting) {
      stream.awaitingLog = false;
      List<Stretch> own = new ArrayList<>(1);
      while (!stream.partition.run.deleted && stream.logged < stream.kept) {
        Stretch stretch = stream.stretch(stream.logged, stream.kept, LogFile.RECORD_BYTES);
        own.add(stretch);
        stream.logged = stretch.end();
      }
      stretches.addAll(own);
      batch.add(new Pending(stream, own));
    }
    waiting.clear();
    long batchBytes = unsyncedBytes;
    LogFile file = open;
    writing = true;

    worker.submit(
        () -> write(file, stretches), longer -> written(batch, batchBytes, longer), this::failed);
  }

  private LogFile write(LogFile file, List<Stretch> stretches) throws IOException {
    if (file.bytes() == 0) {
      disk.delete(file.name());
      try {
        disk.rename(SPARE, file.name());
      } catch (NoSuchFileException none) {
        // The write makes a new file.
      }
    }
    if (handle == null) {
      handle = disk.open(file.name());
    }
    return file.append(disk, handle, stretches, encoder);
  }

  /**
   * Closes the open file until the next write. Call it now and then, so that a directory which was
   * removed under the store does not go on passing for its disk.
   */
  void closeFile() {
    closeWanted = writing;
    if (!writing && handle != null) {
      handle.close();
      handle = null;
    }
  }

  private void written(List<Pending> batch, long batchBytes, LogFile longer) {
    health.succeeded();
    writing = false;
    carriedBytes = open.bytes() == 0 ? longer.bytes() : carriedBytes;
    open = longer;
    unsyncedBytes -= batchBytes;
    spend();
    List<Stream> synced = new ArrayList<>(batch.size());
    for (Pending pending : batch) {
      Stream stream = pending.stream();
      if (!stream.partition.run.deleted) {
        pending.stretches().forEach(stream::noteSynced);
        synced.add(stream);
      }
    }
    if (sealWanted) {
      seal();
    } else if (closeWanted) {
      closeFile();
    }
    onSynced.accept(synced);
  }

  /** After a failed sync a file's contents are anyone's guess, so the retry goes to a new one. */
  private void failed(IOException failure) {
    health.failed(failure);
    writing = false;
    // Or the old files, whose room a full disk needs, would wait for a write that cannot succeed.
    catalog.streams().forEach(Stream::passOverConfirmed);
    seal();
  }

  /** Ends the open file, at once or as soon as the write in hand is done. */
  void seal() {
    sealWanted = writing;
    if (writing) {
      return;
    }
    closeFile();
    if (open.bytes() > 0) {
      sealed.add(open);
      open = new LogFile(open.number() + 1, 0);
      carriedBytes = 0;
    }
    for (Stream stream : catalog.streams()) {
      // What is confirmed and synced is with its partition.
      stream.logged = Math.min(stream.synced, stream.handed());
      offer(stream, 0);
    }
    if (waiting.isEmpty()) {
      spend();
    }
  }

  private void spend() {
    if (!sealed.isEmpty()) {
      spent.addAll(sealed);
      sealed.clear();
    }
  }

  /** The files that hold nothing but what is in a later file, or with a partition. */
  List<LogFile> spent() {
    return spent;
  }

  /** Whether a file has been ended, or soon will be, and is not yet deleted. */
  boolean hasOldFiles() {
    return sealWanted || !sealed.isEmpty() || !spent.isEmpty();
  }

  /** What the open file has gained since the pages that it started with. */
  long newBytes() {
    return open.bytes() - carriedBytes;
  }

  /** Call once the store's thread and its workers have ended. */
  void close() {
    writing = false;
    closeFile();
  }

  long unsyncedBytes() {
    return unsyncedBytes;
  }

  long diskBytes() {
    return open.bytes()
        + sealed.stream().mapToLong(LogFile::bytes).sum()
        + spent.stream().mapToLong(LogFile::bytes).sum();
  }

  /** The files that could not be read to their end at the start. */
  List<String> unreadable() {
    return unreadable;
  }

  /** Any thread may ask, since only the recovery finds damage. */
  boolean isDamaged(LogFile file) {
    return damaged.contains(file);
  }

  @Nullable String problem() {
    return health.problem();
  }
}
