package io.cutwatch.shipper;

import io.cutwatch.history.Provenance;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolScan;
import io.cutwatch.wire.IdClaim;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A host's spools, as its shipper sees them. */
public interface Spools {
  /**
   * The names of the runs that have spools here.
   *
   * @param fresh if false, the answer may be a moment old
   * @param unreadable hears why a run had to be left out
   */
  List<String> runNames(boolean fresh, Consumer<IOException> unreadable) throws IOException;

  /** The spools of a run, which may be none yet. */
  Run run(String name) throws IOException;

  /**
   * Gives the spool root a new id, which no copy of it has. Returns that id and then its earlier
   * ones, newest first.
   */
  List<Long> renewIds();

  /** The ledger has the newest id, so the oldest need not be kept. */
  void idRegistered();

  /** Whether the root has been emptied since its ids were renewed. */
  boolean wasRemoved();

  /** Whether histories of this run were ever expected here, though its directory may be gone. */
  boolean remembers(RunId run) throws IOException;

  /** Makes {@link #remembers} true, for good; with an unknown start, for its namesakes too. */
  void remember(RunId run) throws IOException;

  /** Notes for good that the run has lost history here, in a way that {@code kind} names. */
  default void rememberLoss(RunId run, String kind) throws IOException {}

  default boolean remembersLoss(RunId run, String kind) throws IOException {
    return false;
  }

  /** Whether a probe of a run of this name has begun a history of which nothing is confirmed. */
  default boolean hasUnshipped(String run) throws IOException {
    return false;
  }

  /** Whether there are signs of deleted histories that belong to none of these runs. */
  default boolean hasStrayMarks(List<String> runs) throws IOException {
    return false;
  }

  default void dropStrayMarks(List<String> runs) throws IOException {}

  /** As {@link ExcusedMarks#excuse}. */
  default void excuseStrayMarks(List<String> runs, String cluster, String project)
      throws IOException {}

  /** As {@link ExcusedMarks#reclaim}. */
  default void reclaimMarks(RunId run, String project) throws IOException {}

  /** The clock that the probes read, as it is set now. Null if they read none, as in a trace. */
  default @Nullable Provenance clock() {
    return null;
  }

  /** The two clocks as a probe read them: see {@link Provenance#bootMicros}. */
  record Creation(long wallMicros, long bootMicros) {}

  /** Tells a run from its namesakes on other clusters, and on this one before a restore. */
  record RunId(String name, String cluster, long startedMicros) {}

  /** Whose spools a directory holds. */
  enum Owner {
    NOBODY,
    THIS_RUN,
    A_NAMESAKE
  }

  /** What a run's directory says of its past. */
  enum Mark {
    /** No history starts or restarts here. */
    FINISHED,
    /** A probe found the finish mark, and so recorded nothing. Only probes leave this. */
    TURNED_AWAY,
    /**
     * The ledger took the complete list under this host's name, after which spools were deleted.
     */
    LISTED
  }

  /** The spools of one run. Its {@code toString} tells a user where they are. */
  interface Run {
    Owner owner(RunId run) throws IOException;

    /** Ties the spools to a run, and makes their directory again if it is gone. */
    void claimFor(RunId run) throws IOException;

    /** Readies a directory without histories for another run. Probes may open meanwhile. */
    void disown() throws IOException;

    boolean has(Mark mark) throws IOException;

    void put(Mark mark) throws IOException;

    void remove(Mark mark) throws IOException;

    /**
     * Whether a history was deleted before the ledger had listed its latest life.
     *
     * @param accountedFor by id, those that the caller will itself list or report
     */
    default boolean lacksAHistory(LongPredicate accountedFor) throws IOException {
      return false;
    }

    /** Makes the lives that have been shipped so far of no account to {@link #lacksAHistory}. */
    default void forgetShippedHistories() throws IOException {}

    /** Makes {@link #lacksAHistory} false. */
    default void forgetDeletedHistories() throws IOException {}

    /** The ids of its histories, with {@code fresh} as in {@link #runNames}. */
    List<Long> histories(boolean fresh) throws IOException;

    /**
     * The claims of the spools that {@link #histories} has passed over since the last call, since
     * another here has their id.
     */
    default List<IdClaim> takeTwins() {
      return List.of();
    }

    /** The lengths by id of those that {@link History#archive} has taken. */
    default Map<Long, Long> archived() throws IOException {
      return Map.of();
    }

    /**
     * For each of these histories that is archived, a way to delete it, which a restart then cannot
     * go on with.
     */
    default Map<Long, Archived> archivedAmong(Set<Long> histories) throws IOException {
      return Map.of();
    }

    /** The lengths by history that {@link #noteDelivered} was last given. */
    default Map<Long, Long> delivered() throws IOException {
      return Map.of();
    }

    /** Makes it survive a loss of power that these histories have ended, and are confirmed. */
    default void noteDelivered(Map<Long, Long> lengths) throws IOException {}

    History open(long id) throws IOException;

    /** Takes histories that {@link #open} gave. It is good until one of them is closed. */
    default Scan scan(List<History> histories) {
      return new Scan() {
        @Override
        public long[] lengths() {
          return histories.stream().mapToLong(History::length).toArray();
        }

        @Override
        public void readAhead() {}

        @Override
        public void sighted(long[] wallMicros) {
          for (int i = 0; i < histories.size(); i++) {
            histories.get(i).sighted(wallMicros[i]);
          }
        }
      };
    }

    /**
     * Deletes a finished run's board and some of its archived spools, and returns whether all are
     * gone.
     */
    boolean deleteSomeArchived() throws IOException;

    void delete() throws IOException;
  }

  /** A spool that {@link History#archive} has taken. */
  interface Archived {
    /** Deletes it if it still is there with this length, and returns whether it has. */
    boolean discard(long length) throws IOException;
  }

  /** Looks at many spools at once. The methods are those of {@link SpoolScan}. */
  interface Scan {
    long[] lengths();

    void readAhead();

    void sighted(long[] wallMicros);
  }

  /** One history's spool. The methods are those of {@link SpoolReader}. */
  interface History {
    String process();

    /** As {@link IdClaim#fingerprint}. The default is for a trace, whose ids are not random. */
    default long fingerprint() {
      return process().hashCode();
    }

    /** Null if it is not known, or was in an earlier boot. */
    default @Nullable Creation creation() {
      return null;
    }

    /** When it was created, by the wall clock of whichever boot that was in. */
    default long openedMicros() {
      return Long.MAX_VALUE;
    }

    /** By how much its files show that its program's clock was ahead, or behind, or else 0. */
    default long openedOffByMicros() {
      return 0;
    }

    default long lastAliveMicros() {
      return 0;
    }

    default void mayHaveLivedUntil(long wallMicros) {}

    /** Null if its times are from no clock. */
    default SpoolReader.@Nullable Timing timing() {
      return null;
    }

    long length();

    long released();

    void read(long offset, byte[] into, int at, int count) throws IOException;

    void release(long offset) throws IOException;

    default void listed(long length) throws IOException {}

    SpoolReader.State state() throws IOException;

    boolean isEndedAndReleased();

    default boolean hasUnrecorded() {
      return false;
    }

    /** Only a real process can be paused between timing a record and publishing it. */
    default boolean hasTimedBeyond(long length) {
      return false;
    }

    void sighted(long wallMicros);

    boolean seal() throws IOException;

    boolean isArchivable();

    boolean archive() throws IOException;

    void close();

    void delete() throws IOException;
  }
}
