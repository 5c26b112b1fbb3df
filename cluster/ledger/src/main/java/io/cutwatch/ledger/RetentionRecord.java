package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Pause;
import io.cutwatch.wire.HistoryLength;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the state machine keeps of a run's bases, and their rules. The fields are a stored format.
 *
 * <p>Every base but the oldest covers the same watches. So a watch always starts either at a base
 * that covers it, or at the oldest.
 */
final class RetentionRecord {
  /** A maker that dies leaves its draft, until some base is committed. */
  private static final int MAX_OPEN_DRAFTS = 8;

  private static final String OVERTAKEN = "another node has made a base meanwhile";

  private final long retainMillis;
  private final List<StoredBase> bases = new ArrayList<>();

  /** By a base's number, the draft under which its pieces are in the table. */
  private final Map<Long, Long> drafts = new HashMap<>();

  /** By a base's number, the earlier ones whose bytes are kept for its sake. */
  private final Map<Long, List<Long>> sources = new HashMap<>();

  /** The bytes of each unfinished base. If one displaced another, slow makers would never end. */
  private final Map<Long, Long> open = new TreeMap<>();

  private long evidenceBytes;
  private @Nullable Pause pause;

  /** Versions before 9 lack it. */
  final EndedHistories ended = new EndedHistories();

  @JsonCreator
  private RetentionRecord(@JsonProperty("retainMillis") long retainMillis) {
    this.retainMillis = retainMillis;
  }

  /** Null for a run that keeps everything. */
  static @Nullable RetentionRecord of(Command.StartRun start) {
    Long millis = start.retainMillis();
    if (millis == null) {
      return null;
    }
    if (millis < Retention.MIN_MILLIS || millis > Retention.MAX_MILLIS) {
      throw new BadInputException("a retention is from 1 s to 100 years, not " + millis + " ms");
    }
    var record = new RetentionRecord(millis);
    record.bases.add(new StoredBase(0, 0, start.nowMicros(), 0, 0));
    return record;
  }

  /** Whether the run's listeners must hear of it. */
  static boolean isNews(Command.OfRetention command) {
    return !(command instanceof Command.PutBasePiece
        || command instanceof Command.KeepEvidence
        || command instanceof Command.KeepAllEvidence);
  }

  void change(Command.OfRetention command, RunRecord run, BaseTable table) {
    Run now = run.toRun();
    require(!now.facts().finished(), "the run is finished");
    if (command instanceof Command.PutBasePiece piece) {
      put(piece, run.id, table);
    } else if (command instanceof Command.CommitBase commit) {
      commit(commit, now, run.id, table);
    } else if (command instanceof Command.SetPause set) {
      pause = pause == null || set.pause() == null ? set.pause() : pause;
    } else if (command instanceof Command.AskToDiscard ask) {
      ended.ask(HistoryLength.unpack(ask.lengths()), run.listed());
    } else if (command instanceof Command.KeepEvidence keep) {
      keep(List.of(keep), now, run.id, table);
    } else if (command instanceof Command.KeepAllEvidence all) {
      keep(all.parts(), now, run.id, table);
    } else {
      var trim = (Command.Trim) command;
      long number = trim.base();
      long lastWatchId = Objects.requireNonNullElse(trim.lastWatchId(), Retention.EVERY_WATCH);
      require(
          !toRetention().hasLatecomer(now.watches(), lastWatchId),
          "a watch was added since the last base");
      require(
          number > 0 && bases.stream().anyMatch(base -> base.number() == number),
          "there is no such base");
      drop(bases.stream().filter(base -> base.number() < number).toList(), run.id, table);
      run.forget(ended.trimmedTo(number, run.ids));
    }
  }

  private void keep(List<Command.KeepEvidence> parts, Run now, long run, BaseTable table) {
    require(
        parts.stream().allMatch(part -> part.sequence() > 0 && part.sequence() <= now.detections()),
        "there is no such detection");
    for (Command.KeepEvidence part : parts) {
      evidenceBytes +=
          table.putEvidence(run, part.sequence(), part.bytes()) ? part.bytes().length : 0;
    }
  }

  private void put(Command.PutBasePiece piece, long run, BaseTable table) {
    require(!drafts.containsValue(piece.draft()), "its id is taken");
    require(piece.offset() == open.getOrDefault(piece.draft(), 0L), OVERTAKEN);
    if (!open.containsKey(piece.draft()) && open.size() == MAX_OPEN_DRAFTS) {
      long shortest = Collections.min(open.entrySet(), Map.Entry.comparingByValue()).getKey();
      open.remove(shortest);
      table.delete(run, shortest);
    }
    table.put(run, piece.draft(), piece.offset(), piece.bytes());
    open.put(piece.draft(), piece.offset() + piece.bytes().length);
  }

  private void commit(Command.CommitBase commit, Run now, long run, BaseTable table) {
    List<RunWatch> watches = now.watches();
    Retention before = toRetention();
    long bytes = open.getOrDefault(commit.draft(), 0L);
    var base =
        new StoredBase(
            before.newest().number() + 1,
            bytes,
            commit.nowMicros(),
            commit.lastWatchId(),
            now.detections());
    require(bytes > 0, OVERTAKEN);
    Long newest = commit.newest();
    require(
        before.startFor(watches, commit.lastWatchId()).number() == commit.parent()
            && (newest == null
                ? watches.stream().allMatch(base::covers)
                : newest == before.newest().number()),
        "the watches or bases have changed meanwhile");
    require(drafts.keySet().containsAll(commit.sources()), "it refers to bytes that are not kept");
    require(ended.mayLeaveOut(commit.forgotten()), "it forgets a history that may go on");
    ended.baseMade(base.number(), commit.parent(), commit.forgotten());
    sources.put(base.number(), commit.sources());
    if (before.hasLatecomer(watches, commit.lastWatchId())) {
      drop(before.bases().subList(1, bases.size()), run, table);
    }
    bases.add(base);
    drafts.put(base.number(), commit.draft());
    open.remove(commit.draft());
    open.keySet().forEach(overtaken -> table.delete(run, overtaken));
    open.clear();
  }

  private void drop(List<StoredBase> dropped, long run, BaseTable table) {
    for (StoredBase base : List.copyOf(dropped)) {
      bases.remove(base);
      sources.remove(base.number());
    }
    Set<Long> unused = new TreeSet<>(drafts.keySet());
    bases.forEach(base -> unused.remove(base.number()));
    sources.values().forEach(unused::removeAll);
    unused.forEach(number -> table.delete(run, Objects.requireNonNull(drafts.remove(number))));
  }

  private static void require(boolean right, String otherwise) {
    if (!right) {
      throw new BadInputException("the bases cannot change: " + otherwise);
    }
  }

  /** Null if the base's bytes are not kept. */
  @Nullable Long draftOf(long number) {
    return drafts.get(number);
  }

  Retention toRetention() {
    return new Retention(retainMillis, List.copyOf(bases), evidenceBytes, pause);
  }
}
