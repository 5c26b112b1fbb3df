package io.cutwatch.store;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.DiskHealth;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.store.partitions.DamagedFile;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.store.partitions.Segment;
import io.cutwatch.store.partitions.SegmentFiles;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which work on the segments comes next. It runs one job at a time, so each job sees the
 * files as the last one left them.
 */
final class FileKeeper {
  private interface Work {
    void run() throws IOException;
  }

  /** Work on a partition, and what follows it on the store's thread whether or not it failed. */
  private record Chore(Partition partition, Work work, Runnable then) {}

  private static final Logger LOG = LoggerFactory.getLogger(FileKeeper.class);
  private static final long MAX_LOG_AGE_MILLIS = 60_000;
  private static final long RECOVERED_LOG_AGE_MILLIS = 1_000;

  private final Disk disk;
  private final Worker worker;
  private final Clock clock;
  private final StoreCatalog catalog;
  private final WriteAheadLog log;
  private final StoreLimits limits;
  private final Runnable onRoom;
  private final DiskHealth health;
  private final Scrubber scrubber;
  private final Pace readBackPace;
  private final Queue<String> doomedRuns = new ArrayDeque<>();
  private final Set<String> keptAside = new HashSet<>();
  private final Map<String, Map<Long, Long>> trims = new LinkedHashMap<>();
  private final Queue<Chore> chores = new ArrayDeque<>();
  private long sealAtMillis;
  private boolean filingWanted;
  private volatile boolean filingIsUrgent;
  private boolean busy;
  private int readBackTurn;

  /**
   * The kind of job whose turn it is, so that one which is always due or failing starves no other.
   */
  private int turn;

  FileKeeper(
      Disk disk,
      Worker worker,
      Clock clock,
      StoreCatalog catalog,
      WriteAheadLog log,
      StoreLimits limits,
      Runnable onRoom) {
    this.disk = disk;
    this.worker = worker;
    this.clock = clock;
    this.catalog = catalog;
    this.log = log;
    this.limits = limits;
    this.onRoom = onRoom;
    this.health = new DiskHealth("write its segments", clock);
    this.scrubber = new Scrubber(catalog, clock);
    this.readBackPace = new Pace(clock);
    // What the log has brought back is filed as soon as peers have had time to confirm it.
    this.sealAtMillis = clock.millis() + RECOVERED_LOG_AGE_MILLIS;
  }

  void deleteRun(String name) {
    doomedRuns.add(name);
    trims.remove(name);
  }

  /** As {@link #deleteRun}, but its directory is kept under another name. */
  void setRunAside(String name) {
    LOG.warn(
        "The ledger cannot place what this store has of run {}, as after a restore or a long absence. The store sets it aside",
        name);
    keptAside.add(name);
    deleteRun(name);
  }

  /** Whether a restart could still bring back a part of a deleted run. */
  boolean isDeletingRuns() {
    return !doomedRuns.isEmpty()
        || log.hasOldFiles()
        || catalog.setAside.files().stream()
            .map(DamagedFile::run)
            .anyMatch(run -> run != null && catalog.isDeleted(run));
  }

  void trim(String run, Map<Long, Long> offsets) {
    trims.put(run, offsets);
  }

  /** Call when a run's starts have gone back, or the next start would free those bytes again. */
  void untrimmed(RunStorage run) {
    trims.putIfAbsent(run.name, Map.of());
    for (Partition partition : run.partitions.values()) {
      chores.add(new Chore(partition, partition.files::reindex, () -> {}));
    }
    step();
  }

  /** Files confirmed bytes that a peer has sent. */
  void file(Partition partition, Page page, Runnable then) {
    SegmentFiles.Source source =
        segment -> {
          for (PageCursor piece = new PageCursor(page); piece.next(); ) {
            segment.addUnlessFiled(
                piece.history(), piece.offset(), page.bytes(), piece.start(), piece.length());
          }
        };
    chores.add(new Chore(partition, () -> partition.files.add(source), then));
    step();
  }

  /** Deletes segments now or, if a job is running, not at all. */
  void dropIfIdle(Map<Partition, List<Segment>> needless) {
    if (!needless.isEmpty() && !busy) {
      run(
          () -> {
            for (Map.Entry<Partition, List<Segment>> each : needless.entrySet()) {
              each.getKey().files.drop(each.getValue());
            }
          },
          () -> {},
          () -> {});
    }
  }

  /** Has what is in memory written to segments soon. Any thread may call this. */
  void fileSoon() {
    filingIsUrgent = true;
  }

  @Nullable String problem() {
    return health.problem();
  }

  /** Starts the next job, if none is running. */
  void step() {
    sealLogIfDue();
    if (busy || health.isResting()) {
      return;
    }
    if (!doomedRuns.isEmpty()) {
      deleteRuns();
      return;
    }
    List<BooleanSupplier> kinds =
        List.of(
            this::fileRecent,
            this::doChore,
            this::writeStarts,
            this::salvage,
            this::tidy,
            this::readBack);
    for (int tries = 0; tries < kinds.size(); tries++) {
      turn = (turn + 1) % kinds.size();
      if (kinds.get(turn).getAsBoolean()) {
        return;
      }
    }
    Scrubber.Turn next = scrubber.next();
    if (next != null) {
      run(() -> next.partition().files.check(next.segment()), () -> {}, () -> {});
    }
  }

  private void sealLogIfDue() {
    if (log.hasOldFiles() || filingWanted) {
      return;
    }
    if (log.diskBytes() == 0 && catalog.unfiledBytes == 0) {
      sealAtMillis = clock.millis() + MAX_LOG_AGE_MILLIS;
      return;
    }
    long growing = catalog.partitions().stream().filter(each -> each.recent.bytes() > 0).count();
    if (Math.max(log.newBytes(), catalog.unfiledBytes) >= limits.logBytesFor(growing)
        || clock.millis() >= sealAtMillis
        || filingIsUrgent) {
      filingIsUrgent = false;
      sealAtMillis = clock.millis() + MAX_LOG_AGE_MILLIS;
      log.seal();
      filingWanted = !log.hasOldFiles();
    }
  }

  private void deleteRuns() {
    List<String> runs = List.copyOf(doomedRuns);
    Set<String> kept = Set.copyOf(keptAside);
    // Once such a log can be read, it could give pages of a lost run to its namesake.
    List<String> logs = kept.isEmpty() ? List.of() : List.copyOf(log.unreadable());
    String prefix = asidePrefix();
    run(
        () -> {
          for (String name : runs) {
            String directory = RunStorage.directoryOf(name);
            if (kept.contains(name)) {
              moveAside(directory, prefix);
            } else {
              disk.delete(directory);
            }
          }
          for (String file : logs) {
            moveAside(file, prefix);
          }
          disk.delete(WriteAheadLog.SPARE);
        },
        () -> {
          runs.forEach(name -> doomedRuns.remove());
          keptAside.removeAll(kept);
          log.unreadable().removeAll(logs);
          log.seal();
        },
        () -> {});
  }

  private String asidePrefix() {
    return "set-aside-" + clock.wallMicros() / 1_000 + "-";
  }

  private void moveAside(String name, String prefix) throws IOException {
    if (disk.list("").contains(name)) {
      disk.rename(name, prefix + name);
      disk.syncDirectory("");
    }
  }

  private boolean fileRecent() {
    List<LogFile> spent = List.copyOf(log.spent());
    if (spent.isEmpty() && !filingWanted) {
      return false;
    }
    List<Partition> partitions =
        catalog.partitions().stream().filter(each -> each.recent.bytes() > 0).toList();
    run(
        () -> {
          for (Partition partition : partitions) {
            partition.files.fileRecent();
          }
          for (LogFile file : spent) {
            if (log.isDamaged(file)) {
              moveAside(file.name(), asidePrefix());
            } else {
              recycle(file);
            }
          }
        },
        () -> {
          log.spent().removeAll(spent);
          filingWanted = false;
          catalog.recountUnfiled();
          onRoom.run();
        },
        () -> {});
    return true;
  }

  /** A file that ended by being full is kept as the spare, since more is likely to come. */
  private void recycle(LogFile file) throws IOException {
    disk.delete(WriteAheadLog.SPARE);
    if (file.bytes() >= limits.minLogBytes() && disk.size(file.name()) > 0) {
      disk.rename(file.name(), WriteAheadLog.SPARE);
    }
    disk.delete(file.name());
  }

  private boolean doChore() {

    Chore chore = chores.poll();
    if (chore != null) {
      run(chore.partition().run.deleted ? () -> {} : chore.work(), chore.then(), chore.then());
    }
    return chore != null;
  }

  /** A history's start moves on the disk first, so that a restart finds no hole before it. */
  private boolean writeStarts() {
    for (String name : List.copyOf(trims.keySet())) {
      RunStorage run = catalog.findOrMakeRun(name);
      Map<Long, Long> starts = run.startsAfter(trims.getOrDefault(name, Map.of()));
      if (!starts.equals(run.filedStarts)) {
        run(
            () -> run.writeStarts(disk, starts),
            () -> {
              if (!run.deleted) {
                catalog.setStarts(run, starts);
              }
            },
            () -> {});
        return true;
      }
      trims.remove(name);
    }
    return false;
  }

  private boolean salvage() {
    long now = clock.millis();
    DamagedFile file = catalog.setAside.due(now);
    if (file == null) {
      return false;
    }
    String name = file.run();
    if (name == null) {
      run(() -> file.readDirectory(now), () -> {}, () -> {});
    } else if (catalog.isDeleted(name)) {
      run(file::delete, () -> {}, () -> {});
    } else {
      Partition partition = catalog.partition(name, file.group());
      run(() -> file.salvage(partition, now), () -> {}, () -> {});
    }
    return true;
  }

  private boolean readBack() {
    long now = clock.millis();
    List<Partition> partitions = catalog.partitions();
    for (int tries = 0; tries < partitions.size(); tries++) {
      readBackTurn = (readBackTurn + 1) % partitions.size();
      Partition partition = partitions.get(readBackTurn);
      boolean urgent = partition.readBack.isUrgent(now);
      Segment unread =
          urgent || readBackPace.isDue() ? partition.readBack.next(partition.segments, now) : null;
      if (unread != null) {
        readBackPace.spend(urgent ? 0 : unread.bytes());
        run(() -> partition.files.readBack(unread), () -> {}, () -> {});
        return true;
      }
    }
    return false;
  }

  /** Checks, frees or merges segments. */
  private boolean tidy() {
    for (Partition partition : catalog.partitions()) {
      Segment suspect =
          partition.segments.suspects.stream()
              .min(Comparator.comparingLong(Segment::number))
              .orElse(null);
      List<Segment> small = partition.files.mergeable();
      if (suspect != null) {
        run(() -> partition.files.check(suspect), () -> {}, () -> {});
      } else if (partition.trimmed && chores.isEmpty()) {
        shed(partition);
      } else if (!small.isEmpty()) {
        run(() -> partition.files.rewrite(small), () -> {}, () -> {});
      }
      if (busy) {
        return true;
      }
    }
    return false;
  }

  private void shed(Partition partition) {
    List<Segment> bloated = new ArrayList<>();
    partition.trimmed = false;
    run(
        () -> bloated.addAll(partition.files.bloated()),
        () -> {
          for (Segment segment : bloated) {
            // Looking again afterwards is what retries a failure.
            chores.add(
                new Chore(
                    partition,
                    () -> partition.files.shrink(segment),
                    () -> partition.trimmed = true));
          }
        },
        () -> partition.trimmed = true);
  }

  private void run(Work work, Runnable done, Runnable failed) {
    busy = true;
    worker.submit(
        () -> {
          work.run();
          return true;
        },
        result -> {
          busy = false;
          health.succeeded();
          done.run();
          step();
        },
        failure -> {
          busy = false;
          health.failed(failure);
          failed.run();
        });
  }
}
