package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.OPEN_SCRIPTED;
import static io.cutwatch.history.HistoryFormat.OPEN_UNBORN;
import static io.cutwatch.history.HistoryFormat.RAISED_TWICE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.RESUME;
import static io.cutwatch.history.HistoryFormat.SIGNAL;
import static io.cutwatch.history.HistoryFormat.SKIP;
import static io.cutwatch.history.HistoryFormat.TAINT;
import static io.cutwatch.history.HistoryFormat.UNSTAMPED;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.Provenance;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.HistoryIds;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a checker knows of one history: its records, and what they say of its process, which is its
 * name, its flags and whether it lives. It exists as soon as any stamp names the history, and has a
 * process name once its first record has been read. Times are Lamport times.
 */
public final class Timeline extends IndexedRecords {
  /** The same on every checker, whichever history appeared first. */
  public static final Comparator<Timeline> BY_NAME =
      Comparator.comparing(Timeline::process).thenComparingLong(Timeline::history);

  private static final Provenance UNKNOWN_HOST = Provenance.named("");

  private final Breaks breaks;
  private final Signals signals;
  private final KeySpelling keySpelling = new KeySpelling();

  private String process = "";
  private Provenance provenance = UNKNOWN_HOST;
  private boolean scripted;
  private boolean ended;

  /** While the history has ended: the index's age when the end of its last real life was read. */
  private long endedAtNanos;

  private long unstamped;

  /** While the history has ended: when its process was found dead. */
  private long deadBy;

  /** For each plain flag, what the records of that name add up to. */
  private final SparseCounts raisedTwice = new SparseCounts();

  /** The changes that the prelude which it read left out: see {@link Base#omittedChanges}. */
  private long[] omitted;

  /** The same by the run's numbers for flags: how often each was raised, then how often lowered. */
  private final SparseCounts omittedByFlag = new SparseCounts();

  Timeline(RunIndex run, long history, int number) {
    super(run, history, number);
    breaks = new Breaks(run.noMarks());
    signals = new Signals(run.noMarks(), breaks);
    omitted = run.base().omittedChanges(history);
  }

  /** Takes the present record of a page's rare ones. */
  void take(RareRecords rare) {
    HistoryDecoder record = rare.record;
    int type = rare.type();
    switch (type) {
      case OPEN -> open(record, rare.endOffset());
      case FLAG -> {
        // In a trace, a flag of another shape is simply false.
        declareFlag(run.flagNames().declare(record.text(), scripted ? 0 : record.argument()));
        fileOmitted(flags.count() - 1);
      }
      case RareRecords.UNREADABLE -> readProgress().corrupt(rare.cause());
      case RAISE_KEY -> keySpelling.takeKey(record);
      case NOTE -> {
        // It is read from its block, if anyone asks.
      }
      case DAMAGE -> breaks.doubted(record.time(), record.wall());
      case TAINT -> breaks.taint(record.time());
      case GAP, RESUME, RESTART -> split(type, record, rare.wallBefore());
      case SKIP -> {
        // Dropped receives of direct stamps may lead to the damage of others.
        breaks.skippedTo(record.time(), isDirect() ? 0 : record.argument());
      }
      case MARK -> {
        if (record.argument() != MARK_ALIVE) {
          setEnded(true);
          deadBy = record.deadBy();
          // A restart ends its dead doubles by a life that never begins. That is no return.
          if (breaks.lastSplit(record.time()) == 0 || !breaks.isUnborn(record.time())) {
            endedAtNanos = run.ageNanos();
          }
        }
      }
      case SIGNAL -> {
        signals.add(record.time(), record.wall(), record.argument());
        run.noteSignals(this);
      }
      case UNSTAMPED -> unstamped += record.argument();
      case RAISED_TWICE -> raisedTwice.add(flags.flag((int) record.argument()), record.count());
      default -> throw new IllegalArgumentException("no record has type " + type);
    }
  }

  private void open(HistoryDecoder record, long endOffset) {
    process = record.text().intern();
    provenance = record.provenance();
    keySpelling.takeOpen(record);
    scripted = (record.argument() & OPEN_SCRIPTED) != 0;
    if ((record.argument() & OPEN_UNBORN) != 0) {
      breaks.markForked();
    }
    startRecords(record, endOffset);
    run.frontier().noteStamps(this);
    run.opened(this);
    run.attendance().opened(this, record.wall());
  }

  private void split(int type, HistoryDecoder record, long wallBefore) {
    if (type == RESTART) {
      endedAtNanos = ended ? endedAtNanos : run.ageNanos();
      noteDeath(record, wallBefore);
      breaks.restarted(record.time());
      run.attendance().restarted(this, record.wall());
    }
    breaks.split(record.time(), type, record.argument());
    run.noteHole(breaks.firstHole());
    setEnded(false);
  }

  /** Every split calls this too, and so does a load. */
  private void setEnded(boolean now) {
    run.upheavals().endedOrSplit(number(), now);
    if (ended != now) {
      ended = now;
      run.countEnded(now ? 1 : -1);
      run.endedPeers().offer(this);
    }
  }

  /** A live process that nobody sealed was found dead by its successor. A trace hides nothing. */
  private void noteDeath(HistoryDecoder restart, long wallBefore) {
    long foundWall = ended ? Math.min(deadBy, restart.wall()) : restart.wall();
    if (!scripted && foundWall > wallBefore) {
      breaks.died(restart.time(), foundWall);
    }
  }

  /** In how many intervals a second thread raised the name of this plain flag, with any key. */
  public long raisedTwice(int flag) {
    return raisedTwice.get(flag);
  }

  public long changeCount(int flag, boolean raised) {
    return flags.changeCount(flag, raised);
  }

  /** Whether any flag fell before its first raise, as one can in a prelude. */
  public boolean hasFallBeforeRaise() {
    return flags.hasFallBeforeRaise();
  }

  /** As {@link #changeCount}, with the changes in history that it never read, being trimmed. */
  public long totalChanges(int flag, boolean raised) {
    return changeCount(flag, raised) + omittedByFlag.get(indexOf(flag, raised));
  }

  private static int indexOf(int flag, boolean raised) {
    return 2 * flag + (raised ? 0 : 1);
  }

  /** For the flag that has this number in the history. */
  private void fileOmitted(int number) {
    for (int kind = 0; kind < 4; kind++) {
      boolean keyed = kind >= 2;
      boolean raised = kind % 2 == 0;
      int from = Base.indexOfChanges(number, keyed, raised);
      if (from < omitted.length && omitted[from] > 0) {
        int flag = flags.flag(number) + (keyed ? 1 : 0);
        omittedByFlag.add(indexOf(flag, raised), omitted[from]);
        if (raised) {
          run.raisedInTrimmed(flag);
        }
      }
    }
  }

  /** Whether the history has declared the name with this plain flag. */
  public boolean declares(int flag) {
    return flags.has(flag);
  }

  public int declaredFlags() {
    return flags.count();
  }

  /** Whether the history was played from a trace or a log. */
  public boolean isScripted() {
    return scripted;
  }

  public String process() {
    return process;
  }

  /** How far the other history's wall clock is from this one's. Both must have been opened. */
  public Distance distanceTo(Timeline other) {
    if (provenance.isSameHost(other.provenance)) {
      return Distance.SAME_HOST;
    }
    return provenance.sharesClock(other.provenance) ? Distance.SAME_MACHINE : Distance.APART;
  }

  /** The run's clocks, for reckoning from a time of this history. */
  public Clocks ownView(Clocks clocks) {
    return clocks.ofHost(provenance::isAmong);
  }

  /** The run's clocks, for comparing a time of this history with one of the other. */
  public Clocks viewWith(Timeline other, Clocks clocks) {
    return clocks.jumps().isEmpty() && clocks.uncompared().isEmpty()
        ? clocks
        : clocks.between(provenance::isAmong, other.provenance::isAmong);
  }

  /** Equal for the histories of one host. */
  public List<Long> host() {
    return List.of(provenance.machine(), provenance.spool());
  }

  public String describe() {
    return isOpened() ? process : "history " + HistoryIds.format(history());
  }

  /** The process has closed or died, though it may yet restart. */
  public boolean hasEnded() {
    return ended;
  }

  /** For one that {@link #hasEnded}: how long the checker has known that. */
  public long endedForMicros() {
    return (run.ageNanos() - endedAtNanos) / 1_000;
  }

  /** The history has ended, and is whole as its host last listed it. */
  public boolean isWholeAsListed() {
    return ended && readProgress().isReadToListedEnd() && !run.frontier().isBehind(number());
  }

  /**
   * Its open intervals have no ending event. A host that left or was lost may have restarted it
   * since it was listed, and told others by way of history that is missing too.
   */
  public boolean hasEndedForGood() {
    return isWholeAsListed() && run.hasEveryList() && (scripted || !run.mayLackRestarts());
  }

  /** Hosts list ended histories during a run too, and a restart can still continue those. */
  private boolean hasEndedAsListed() {
    return ended && readProgress().isReadToListedEnd() && run.hasEveryList();
  }

  /** Whether its base's prelude ends at this time. */
  public boolean isCutAt(long time) {
    return run.base().cutoff(history()).time() == time;
  }

  /** All that has been read of it is its base's prelude. */
  public boolean isAllTrimmed() {
    return readProgress().readBytes() <= cutOffset();
  }

  /** Nothing beyond {@link #known} will ever be read. */
  public boolean isSpent() {
    return lossCause() != null
        ? readProgress().unreadBytes() == 0 && !isAwaited()
        : hasEndedAsListed() && (!run.frontier().isBehind(number()) || run.hasLostAHost());
  }

  /** It is {@link #isSpent}, and a loss leaves it unknown for good how it went on. */
  public boolean endsInALoss() {
    return isSpent() && (lossCause() != null || run.hasLostAHost());
  }

  /** The cluster has more of it than has come here: its host says so or, if it is lost, a store. */
  public boolean isAwaited() {
    return lossCause() == null
        ? readProgress().lacksListed()
        : readProgress().lacks(run.storedLength(history()));
  }

  /** Why the rest will never be read, if that is so. */
  public @Nullable String lossCause() {
    String cause = readProgress().lossCause();
    return cause != null || readProgress().isListed() ? cause : run.lossOfUnlisted(this);
  }

  public long lastAliveWall() {
    return ended || scripted ? latestWall() : Math.max(latestWall(), readProgress().lastSighting());
  }

  /**
   * The last time at which its shipper saw that the process lived or, once it has ended, that it
   * had not restarted. A shipper that has listed an ended history looks at it no more.
   */
  public long lastLookWall() {
    if (!ended) {
      return lastAliveWall();
    }
    return isWholeAsListed() ? Clocks.FOREVER - 1 : lastSeenDownWall();
  }

  /** Alive, or down. */
  public long lastSeenWall() {
    return ended ? lastSeenDownWall() : lastAliveWall();
  }

  /** For one that {@link #hasEnded}. */
  public long lastSeenDownWall() {
    return Math.max(deadBy, readProgress().lastSighting());
  }

  public long unstamped() {
    return unstamped;
  }

  public Breaks breaks() {
    return breaks;
  }

  public KeySpelling keySpelling() {
    return keySpelling;
  }

  public Signals signals() {
    return signals;
  }

  /** The last moment at which what the event at this time ends may have held. */
  public long endsBy(long eventTime) {
    return Math.max(lastAliveBefore(eventTime), breaks.deadBy(eventTime));
  }

  /**
   * The death before the restart at this time or, for a time after {@link #known}, at the end of
   * the history. Null if there is none, or if its moment is known exactly.
   */
  public @Nullable Death deathBefore(long time) {
    if (time > known()) {
      return ended && deadBy > latestWall() ? new Death(latestWall(), deadBy) : null;
    }
    long foundWall = breaks.deadBy(time);
    return foundWall == NO_WALL ? null : new Death(lastAliveBefore(time), foundWall);
  }

  /** The life that goes on just after this time. */
  public Life lifeAfter(long time) {
    long restart = breaks.nextRestart(time);
    if (restart != Breaks.NEVER) {
      return new Life(restart, true, lastAliveBefore(restart), deathBefore(restart));
    }
    return new Life(known() + 1, ended, lastAliveWall(), deathBefore(known() + 1));
  }

  /** All of a trace has been read, so a process that has not ended in it never died. */
  public boolean isWholeTrace() {
    return scripted && lossCause() == null && readProgress().isReadToListedEnd();
  }

  @Override
  void freeTrimmed() {
    super.freeTrimmed();
    long trimmed = run.base().cutoff(history()).time();
    breaks.freeDoubtsBefore(trimmed);
    signals.freeBefore(trimmed);
  }

  @Override
  void save(Saver out) {
    super.save(out);
    out.put(process)
        .put(provenance.machine())
        .put(provenance.spool())
        .put(provenance.bootMicros())
        .put(scripted)
        .put(ended)
        .put(endedAtNanos)
        .put(unstamped)
        .put(deadBy);
    out.put(omitted, omitted.length);
    raisedTwice.save(out);
    breaks.save(out);
    signals.save(out);
    keySpelling.save(out);
  }

  @Override
  void load(Loader in) {
    super.load(in);
    process = in.nextText().intern();
    provenance = new Provenance(in.nextLong(), in.nextLong(), in.nextLong());
    scripted = in.nextBoolean();
    setEnded(in.nextBoolean());
    endedAtNanos = in.nextLong();
    unstamped = in.nextLong();
    deadBy = in.nextLong();
    omitted = in.nextLongs();
    omittedByFlag.clear();
    IntStream.range(0, flags.count()).forEach(this::fileOmitted);
    raisedTwice.load(in);
    breaks.load(in);
    signals.load(in);
    keySpelling.load(in);
    run.noteSignals(this);
    run.frontier().noteStamps(this);
  }
}
