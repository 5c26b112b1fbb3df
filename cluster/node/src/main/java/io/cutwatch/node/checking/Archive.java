package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.node.snapshots.Workspace;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Indexes history that is still kept, but is older than a checker's base, so that a detection in it
 * can be explained. For the checker's thread alone.
 */
final class Archive implements AutoCloseable {
  private static final long MEMORY_BYTES = 24 << 20;

  /** A question that ran out of time is asked again, and one question mostly leads to another. */
  private static final long KEEP_NANOS = 60_000_000_000L;

  private record Volume(Checker index, DiskPageFile pages) {}

  private final Snapshots.Setting setting;
  private final Workspace workspace;
  private final Findings unused;
  private final Map<Long, Volume> byBase = new TreeMap<>();
  private long askedNanos;

  /** Its indexes have no watches, so they tell {@code unused} nothing. */
  Archive(Snapshots.Setting setting, Workspace workspace, Findings unused) {
    this.setting = setting;
    this.workspace = workspace;
    this.unused = unused;
  }

  /**
   * An index that has all that is kept of the detection, or null if one that starts at {@code own}
   * does.
   *
   * @throws BadInputException if one of its intervals has been trimmed
   */
  @Nullable Checker indexFor(Run run, Retention retention, long own, Detection detection) {
    Map<Long, Long> firstNeeded =
        firstNeeded(
            HistoryUnreadable.base(setting.ledger(), run.name(), retention.oldest()), detection);
    StoredBase chosen = retention.oldest();
    for (StoredBase stored : retention.bases()) {
      Base base = HistoryUnreadable.base(setting.ledger(), run.name(), stored);
      if (firstNeeded.entrySet().stream()
          .allMatch(at -> base.cutoff(at.getKey()).position() < at.getValue())) {
        if (stored.number() == own) {
          return null;
        }
        chosen = stored;
      }
    }
    StoredBase start = chosen;
    Checker index = byBase.computeIfAbsent(start.number(), number -> open(run, start)).index();
    setting
        .histories()
        .list(run.name(), (name, id, length, alive) -> index.historyGrew(id, length, alive));
    index.factsChanged(run.facts());
    return index;
  }

  /** By history, the first event that the detection refers to and that has not been trimmed. */
  private static Map<Long, Long> firstNeeded(Base oldest, Detection detection) {
    Map<Long, Long> first = new HashMap<>();
    for (CutEntry entry : detection.cut()) {
      long history = HistoryIds.parse(entry.history());
      long trimmed = oldest.cutoff(history).position();
      if (entry.until() <= trimmed) {
        throw new BadInputException(
            "the history of that detection has been trimmed, up to "
                + Instant.EPOCH.plus(oldest.latestWall(), ChronoUnit.MICROS)
                + "; its report still has its intervals and clocks");
      }
      first.put(history, entry.until());
      for (CutEntry other : detection.cut()) {
        long heard = other.clock().getOrDefault(entry.process(), 0L);
        first.merge(history, heard > trimmed ? heard : entry.until(), Math::min);
      }
    }
    return first;
  }

  private Volume open(Run run, StoredBase stored) {
    DiskPageFile pages = workspace.sidePages(stored.number());
    Base base = HistoryUnreadable.base(setting.ledger(), run.name(), stored);
    var source = HistoryUnreadable.thrownBy(setting.histories(), run.name());
    return new Volume(
        Checker.at(base, new Checker.Resources(source, pages, MEMORY_BYTES), unused), pages);
  }

  /** Reads on if questions wait, and returns whether there is more to read. */
  boolean step(long nowNanos, boolean asked) throws IOException {
    if (!asked) {
      if (nowNanos - askedNanos > KEEP_NANOS) {
        close();
      }
      return false;
    }
    askedNanos = nowNanos;
    boolean more = false;
    try {
      for (Volume volume : byBase.values()) {
        more |= volume.index().step(nowNanos);
      }
    } catch (HistoryUnreadable trimmedMeanwhile) {
      close();
    }
    return more;
  }

  @Override
  public void close() throws IOException {
    for (Volume volume : byBase.values()) {
      volume.pages().delete();
    }
    byBase.clear();
  }
}
