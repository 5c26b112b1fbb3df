package io.cutwatch.store;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes new bytes of all histories safe with one sync. The log is a series of segment files, and a
 * record holds pieces: a flag that a run's name follows, a history, an offset and bytes.
 *
 * <p>A new segment overwrites the {@link #SPARE} if there is one, since a sync that need not grow a
 * file costs far less. What is left of the old records is true still, so replaying it is harmless.
 */
final class WriteAheadLog {
  /**
   * A file of the log.
   *
   * @param reusable it ended by being full, so more is likely to come
   */
  record Segment(String file, long bytes, boolean reusable) {}

  private record Pending(Copy copy, long length) {}

  static final String FILE_PREFIX = "log-";

  /** A full segment that is no longer needed. */
  static final String SPARE = "spare-log";

  /** Shippers tick together, so waiting this long after the first lets one sync serve them all. */
  private static final long GATHER_MILLIS = 2;

  private final Disk disk;
  private final Worker worker;
  private final Clock clock;
  private final Catalog catalog;
  private final StoreLimits limits;
  private final Runnable onSynced;
  private final DiskHealth health;
  private final List<Segment> sealed = new ArrayList<>();
  private final Encoder encoder = new Encoder();
  private final List<Copy> waiting = new ArrayList<>();
  private long segment;
  private long segmentBytes;
  private long unsyncedBytes;
  private long unfiledBytes;
  private long gatherUntilMillis;
  private boolean writing;
  private boolean sealWanted;

  WriteAheadLog(
      Disk disk,
      Worker worker,
      Clock clock,
      Catalog catalog,
      StoreLimits limits,
      Runnable onSynced) {
    this.limits = limits;
    this.disk = disk;
    this.worker = worker;
    this.clock = clock;
    this.catalog = catalog;
    this.onSynced = onSynced;
    this.health = new DiskHealth("write its log", clock);
  }

  /** Replays a segment from before a restart. Call it in the order of their names. */
  void recover(String file) throws IOException {
    // After a crash of the process alone, what is visible may not be on the disk yet.
    disk.sync(file);
    Records.readAll(disk, file, this::replay);
    sealed.add(new Segment(file, disk.size(file), false));
    segment = Long.parseLong(file.substring(FILE_PREFIX.length())) + 1;
  }

  private void replay(Decoder record) {
    String run = "";
    while (record.hasMore()) {
      if (record.flag()) {
        run = record.text();
      }
      // A piece that follows a lost one does not fit, and is left for repair to bring again.
      unfiledBytes +=
          catalog.copy(run, record.number()).contents.append(record.length(), record.bytes());
    }
  }

  /** Takes what is new in some bytes, and returns whether anything was. */
  boolean append(Copy copy, long offset, byte[] bytes) {
    int added = copy.run.deleted ? 0 : copy.contents.append(offset, bytes);
    if (added > 0) {
      unsyncedBytes += added;
      unfiledBytes += added;
      enqueue(copy);
    }
    return added > 0;
  }

  private void enqueue(Copy copy) {
    if (!copy.awaitingLog) {
      if (waiting.isEmpty()) {
        gatherUntilMillis = clock.millis() + GATHER_MILLIS;
      }
      copy.awaitingLog = true;
      waiting.add(copy);
    }
  }

  /** Call when no more bytes are to be expected just now. */
  void stopGathering() {
    gatherUntilMillis = 0;
  }

  /** Starts a write and a sync if one is needed. If it is too soon, returns the wait in millis. */
  long flush() {
    if (writing || unsyncedBytes == 0 || health.isResting()) {
      return 0;
    }
    long waitMillis = gatherUntilMillis - clock.millis();
    if (waitMillis > 0) {
      return waitMillis;
    }
    List<Pending> batch = new ArrayList<>(waiting.size());
    byte[] record = encodeWaiting(batch);
    long batchBytes = unsyncedBytes;
    String file = fileName();
    long position = segmentBytes;
    writing = true;
    worker.submit(
        () -> write(file, position, record),
        end -> written(batch, batchBytes, end),
        failure -> failed(batch, failure));
    return 0;
  }

  private byte[] encodeWaiting(List<Pending> batch) {
    Encoder body = Records.begin(encoder);
    String run = null;
    for (Copy copy : waiting) {
      copy.awaitingLog = false;
      if (copy.run.deleted) {
        continue;
      }
      boolean newRun = !copy.run.name.equals(run);
      body.flag(newRun);
      if (newRun) {
        run = copy.run.name;
        body.text(run);
      }
      Contents.Snapshot now = copy.contents.snapshot();
      int inTail = (int) (copy.synced - now.filed().length());
      body.number(copy.history).number(copy.synced);
      body.bytes(now.tail(), inTail, (int) (now.length() - copy.synced));
      batch.add(new Pending(copy, now.length()));
    }
    waiting.clear();
    return Records.frame(body);
  }

  private long write(String file, long position, byte[] record) throws IOException {
    if (position == 0) {
      disk.delete(file);
      reuseSpare(file);
    }
    disk.writeAndSync(file, position, record);
    if (position == 0) {
      disk.syncDirectory("");
    }
    return position + record.length;
  }

  private void reuseSpare(String file) throws IOException {
    try {
      disk.rename(SPARE, file);
    } catch (NoSuchFileException none) {
      // The write makes a new file.
    }
  }

  private void written(List<Pending> batch, long batchBytes, long end) {
    health.succeeded();
    writing = false;
    segmentBytes = end;
    unsyncedBytes -= batchBytes;
    long touched = 0;
    for (Pending pending : batch) {
      touched += pending.copy().touch();
      for (Announcer.Subscription listener : pending.copy().listeners) {
        touched += listener.touch();
      }
    }
    catalog.touched = touched;
    for (Pending pending : batch) {
      // A trim may have moved it further meanwhile.
      pending.copy().synced = Math.max(pending.copy().synced, pending.length());
      catalog.updateHeld(pending.copy());
    }
    if (sealWanted) {
      seal();
    }
    onSynced.run();
  }

  /** After a failed sync a file's contents are anyone's guess, so the retry goes to a new one. */
  private void failed(List<Pending> batch, IOException failure) {
    health.failed(failure);
    writing = false;
    batch.forEach(pending -> enqueue(pending.copy()));
    seal();
  }

  /** Ends the current segment, at once or as soon as the write in hand is done. */
  void seal() {
    sealWanted = writing;
    if (!writing && segmentBytes > 0) {
      sealed.add(new Segment(fileName(), segmentBytes, segmentBytes >= limits.minLogBytes()));
      segment++;
      segmentBytes = 0;
    }
  }

  /** The segments that hold nothing beyond each copy's {@link Copy#synced}, oldest first. */
  List<Segment> sealed() {
    return sealed;
  }

  /** Call when bytes have left memory, for their files or with their run. */
  void recountUnfiled() {
    unfiledBytes = catalog.unfiledBytes();
  }

  boolean hasRoom() {
    return unsyncedBytes < limits.maxUnsyncedBytes() && unfiledBytes < limits.maxUnfiledBytes();
  }

  long openSegmentBytes() {
    return segmentBytes;
  }

  long diskBytes() {
    return segmentBytes + sealed.stream().mapToLong(Segment::bytes).sum();
  }

  @Nullable String problem() {
    return health.problem();
  }

  private String fileName() {
    // Not String.format, which took a tenth of the store's thread at one call for each sync.
    String number = Long.toString(segment);
    return FILE_PREFIX + "0".repeat(12 - number.length()) + number;
  }
}
