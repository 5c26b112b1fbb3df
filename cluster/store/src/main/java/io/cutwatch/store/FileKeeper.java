package io.cutwatch.store;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.store.HistoryFile.Extent;
import io.cutwatch.wire.Clock;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after the history files: fills, checks, patches and deletes them. It runs one job at a
 * time, so each job sees the files as the last one left them.
 */
final class FileKeeper {
  private record Patch(long offset, ByteBuffer bytes) {}

  private record Checked(Extent filed, long damagedAt) {}

  private static final Logger LOG = LoggerFactory.getLogger(FileKeeper.class);
  private static final long MAX_LOG_AGE_MILLIS = 60_000;
  private static final long RECHECK_MILLIS = 5_000;

  private final Disk disk;
  private final Worker worker;
  private final Clock clock;
  private final Catalog catalog;
  private final WriteAheadLog log;
  private final StoreLimits limits;
  private final DiskHealth health;
  private final Scrubber scrubber;
  private final Trimmer trimmer;
  private final Queue<String> doomedRuns = new ArrayDeque<>();
  private final Map<Copy, Patch> patches = new LinkedHashMap<>();
  private final Map<Copy, Long> suspects = new LinkedHashMap<>();
  private final Set<StoredRun> patchedRuns = new LinkedHashSet<>();
  private long sealAtMillis;
  private long recheckAtMillis;
  private boolean busy;
  private boolean filedLast;

  FileKeeper(
      Disk disk,
      Worker worker,
      Clock clock,
      Catalog catalog,
      WriteAheadLog log,
      StoreLimits limits) {
    this.disk = disk;
    this.worker = worker;
    this.clock = clock;
    this.catalog = catalog;
    this.log = log;
    this.limits = limits;
    this.health = new DiskHealth("write its history files", clock);
    this.scrubber = new Scrubber(catalog, clock);
    this.trimmer = new Trimmer(disk, catalog, limits.blockBytes());
    this.sealAtMillis = clock.millis() + MAX_LOG_AGE_MILLIS;
  }

  void deleteRun(String name) {
    doomedRuns.add(name);
  }

  /** A read from this offset on has failed. */
  void suspect(Copy copy, long offset) {
    if (offset >= copy.contents.file.start()) {
      suspects.merge(copy, offset, Math::min);
    }
  }

  void trim(String run, Map<Long, Long> offsets) {
    trimmer.request(run, offsets);
  }

  /** Offers good bytes for the place where a file is damaged. */
  void patch(Copy copy, long offset, byte[] bytes) {
    patches.put(copy, new Patch(offset, ByteBuffer.wrap(bytes)));
  }

  /** Empties copies that are needed no more. Those that it cannot just now are left for later. */
  void dropIfIdle(List<Copy> copies) {
    if (copies.isEmpty() || busy || health.isResting()) {
      return;
    }
    List<Copy> filed =
        copies.stream()
            .filter(copy -> copy.contents.length() == copy.contents.filed().length())
            .toList();
    if (filed.size() < copies.size()) {
      log.seal();
    }
    for (Copy copy : filed) {

      // Like any copy that is cut back, it counts as damaged until its manifest says so too.
      copy.damagedAt = copy.contents.file.start();
      cutBack(copy);
      catalog.updateHeld(copy);
    }
    run(
        () -> {
          for (Copy copy : filed) {
            copy.contents.file.delete();
          }
          return filed.size();
        },
        count -> health.succeeded());
  }

  /** Whether patches wait, so that fetching more would only fill memory. */
  boolean hasPatches() {
    return !patches.isEmpty();
  }

  @Nullable String problem() {
    return health.problem();
  }

  /** Starts the most pressing job, if none is running. */
  void step() {
    if (busy || health.isResting()) {
      return;
    }
    sealLogIfDue();
    recheckDamageIfDue();
    boolean filingDue = !log.sealed().isEmpty() || !patchedRuns.isEmpty();
    boolean mendingDue = !patches.isEmpty() || !suspects.isEmpty();
    if (!doomedRuns.isEmpty()) {
      deleteRuns();
    } else if (filingDue && !(filedLast && mendingDue)) {
      file();
    } else if (!patches.isEmpty()) {
      Copy copy = patches.keySet().iterator().next();
      applyPatch(copy, Objects.requireNonNull(patches.remove(copy)));
    } else if (!suspects.isEmpty()) {
      Copy copy = suspects.keySet().iterator().next();
      check(copy, Objects.requireNonNull(suspects.remove(copy)), Long.MAX_VALUE);
    } else if (!trimSome()) {
      Scrubber.Stretch stretch = scrubber.next();
      if (stretch != null) {
        check(stretch.copy(), stretch.from(), stretch.to());
      }
    }
  }

  private boolean trimSome() {
    Trimmer.Task task = trimmer.next(catalog::updateHeld);
    if (task != null) {
      run(
          task.job(),
          result -> {
            health.succeeded();
            task.done().run();
            log.recountUnfiled();
          });
    }
    return task != null;
  }

  private void sealLogIfDue() {
    long logBytes = log.openSegmentBytes();
    if (logBytes >= limits.logBytesFor(catalog.copies().size()) || clock.millis() >= sealAtMillis) {
      sealAtMillis = clock.millis() + MAX_LOG_AGE_MILLIS;
      log.seal();
    }
  }

  /** What looked like damage may have been a passing error, such as a lack of file handles. */
  private void recheckDamageIfDue() {
    if (clock.millis() >= recheckAtMillis) {
      recheckAtMillis = clock.millis() + RECHECK_MILLIS;
      for (Copy copy : catalog.copies()) {
        if (copy.damagedAt != Copy.UNDAMAGED) {
          suspect(copy, copy.damagedAt);
        }
      }
    }
  }

  private void deleteRuns() {
    List<String> runs = List.copyOf(doomedRuns);
    run(
        () -> {
          for (String name : runs) {
            disk.delete(StoredRun.directoryOf(name));
          }
          disk.delete(WriteAheadLog.SPARE);
          return runs.size();
        },
        count -> {
          runs.forEach(name -> doomedRuns.remove());
          log.seal();
        });
  }

  private void file() {
    Filing filing = new Filing(disk, catalog, log.sealed(), patchedRuns);
    run(
        filing::write,
        done -> {
          health.succeeded();
          patchedRuns.clear();
          done.apply(log);
        });
    filedLast = true;
  }

  private void applyPatch(Copy copy, Patch patch) {
    if (!canMend(copy) || patch.offset() != copy.damagedAt) {
      return;
    }
    HistoryFile file = copy.contents.file;
    Extent before = copy.contents.filed();
    long end = patch.offset() + patch.bytes().capacity();
    if (end < Math.min(before.length(), patch.offset() + limits.blockBytes())) {
      dropUnconfirmedEnd(copy, end);
      return;
    }
    run(
        () -> {
          Extent after = file.patch(before, patch.offset(), patch.bytes().array());
          file.sync();
          disk.syncDirectory(copy.run.directory);
          disk.syncDirectory("");
          return new Checked(after, file.findDamage(after, patch.offset(), after.length()));
        },
        checked -> {
          health.succeeded();
          if (!copy.run.deleted && !checked.filed().equals(before)) {
            copy.contents.setFiled(checked.filed());
            patchedRuns.add(copy.run);
          }
          setDamage(copy, checked.damagedAt());
        });
  }

  /**
   * Handles a damaged block in which the peers' copies end, as they may for good once a host is
   * lost. No patch can cover it, so the copy is cut back to the block's start, and grows from
   * there.
   */
  private void dropUnconfirmedEnd(Copy copy, long peersEnd) {
    if (peersEnd >= Math.max(copy.confirmed, copy.longestClaim())
        && copy.contents.length() == copy.contents.filed().length()) {
      cutBack(copy);
    }
  }

  private void cutBack(Copy copy) {
    copy.contents.truncate(copy.damagedAt);
    copy.synced = copy.damagedAt;
    patchedRuns.add(copy.run);
  }

  /** A copy must not pass for sound before its manifest agrees with its file. */
  private boolean canMend(Copy copy) {
    return !copy.run.deleted
        && (copy.damagedAt == Copy.UNDAMAGED || !patchedRuns.contains(copy.run));
  }

  private void check(Copy copy, long from, long to) {
    if (!canMend(copy) || from > copy.damagedAt) {
      return;
    }
    Extent filed = copy.contents.filed();
    long end = Math.min(to, filed.length());
    run(
        () -> copy.contents.file.findDamage(filed, from, end),
        found -> {
          if (found != Copy.UNDAMAGED || end == filed.length()) {
            setDamage(copy, found);
          }
        });
  }

  private void setDamage(Copy copy, long damagedAt) {
    if (damagedAt == copy.damagedAt) {
      return;
    }
    String history = HistoryIds.format(copy.history);
    if (copy.damagedAt == Copy.UNDAMAGED) {
      LOG.warn("The copy of history {} is damaged at byte {}", history, damagedAt);
    } else if (damagedAt == Copy.UNDAMAGED && copy.synced > copy.damagedAt) {
      LOG.info("The copy of history {} is whole again", history);
    }
    copy.damagedAt = damagedAt;
    copy.fetchAgainAtMillis = 0;
    catalog.updateHeld(copy);
  }

  private <T> void run(Worker.Job<T> job, Consumer<T> done) {
    busy = true;
    filedLast = false;
    worker.submit(
        job,
        result -> {
          busy = false;
          done.accept(result);
          step();
        },
        failure -> {
          busy = false;
          health.failed(failure);
        });
  }
}
