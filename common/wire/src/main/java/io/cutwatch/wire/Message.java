package io.cutwatch.wire;

import io.cutwatch.model.ClockOffset;
import io.cutwatch.model.Projects;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What travels on a link to a store. The end that dials is a shipper or a following store.
 *
 * <pre>
 * shipper:  Ship, then Ship, Pages, Request, SpoolUse
 *   store:  Welcome, then View, Hints, Positions, Lull, Reply
 * follower: Follow, then Follow, FetchPages, FetchBytes
 *   store:  Welcome, then Positions, Holdings, AllTold, Relayed, Pages, Bytes
 * shipper:  ClockQuestion, again and again, on a link of its own
 *   store:  Welcome, then ClockAnswer
 * </pre>
 */
public sealed interface Message {
  /** The most that one {@link FetchBytes} may ask for. */
  int MAX_FETCH_BYTES = 4 << 20;

  /** The most runs that a message should name. The longest names take 768 bytes. */
  int MAX_RUNS = 1_000;

  /**
   * Opens a shipper's link, and is repeated when its spool gets a new id, or to see whether the
   * store is there. The answer is then {@link Hints}.
   *
   * @param spoolIds as in {@link HostId}, newest first
   */
  record Ship(String host, String project, List<Long> spoolIds) implements Message {
    public Ship(String host) {
      this(host, Projects.NONE, List.of(HostId.UNKNOWN_SPOOL));
    }
  }

  /**
   * Asks to hear of the groups that belong on a member, and all those of some runs.
   *
   * @param placement the {@link Placement#fingerprint} of the members that it goes by
   * @param mirroredRuns it adds these to the runs that the link has named, since all of them could
   *     outgrow a frame
   * @param droppedRuns and takes these away
   * @param surplusGroups also asks for these groups, of which it has bytes that belong elsewhere
   */
  record Follow(
      String member,
      long placement,
      List<String> mirroredRuns,
      List<String> droppedRuns,
      List<Integer> surplusGroups)
      implements Message {}

  /**
   * What a shipper paces itself by. It changes no answer.
   *
   * @param burden the least burdened store relays. It is mostly how many runs its node checks
   * @param acknowledgementMillis how often the shipper hears from the store, unless it is busy
   */
  record Hints(int burden, int acknowledgementMillis) implements Message {
    /** Those of a store that mirrors nothing, and has few hosts. */
    public static final Hints FIRST = new Hints(0, 100);
  }

  /** Says who answered, so that no disk is counted under two addresses or for another cluster. */
  record Welcome(String cluster, String member) implements Message {}

  /**
   * The cluster as it concerns one shipper: it has no host of another name, and no run of another
   * project. It is the last of its {@link ViewParts}, and has only the last of the runs that have
   * changed.
   */
  record View(ClusterView view) implements Message {}

  /**
   * Runs that are new or have changed, for the link's next view and all later ones.
   *
   * @param afresh those that the link has brought so far no longer count
   */
  record Runs(List<ClusterView.Run> changed, boolean afresh) implements Message {}

  /**
   * New pages from a shipper, or the answer to {@link FetchPages}.
   *
   * @param sentMicros the shipper's wall time, which only times detections; 0 in an answer
   * @param epoch that of the sender's view
   */
  record Pages(List<Stretch> stretches, long sentMicros, long epoch, Handling handling)
      implements Message {
    /** What a store is to do besides keeping them. Their order is part of the protocol. */
    public enum Handling {
      PLAIN,
      /** No other store has been sent them, so it passes them on. */
      RELAY,
      /** The shipper cannot go on until it hears of the sync, so it asks to at once. */
      PRESSING
    }

    public Pages(List<Stretch> stretches, long sentMicros, long epoch) {
      this(stretches, sentMicros, epoch, Handling.PLAIN);
    }

    public Pages(List<Stretch> stretches) {
      this(stretches, 0, 0);
    }
  }

  /** What a tick has brought a store from all its hosts, each page with its time of sending. */
  record Relayed(List<Stretch> stretches, long epoch) implements Message {}

  /**
   * A stream's next page has not come in its usual time. Only its shipper knows if there is one.
   */
  record Lull(Position position) implements Message {}

  /** How far a store is in some streams. */
  record Positions(List<Position> positions) implements Message {}

  /** Asks for the pages from each {@link Position#held} on. A link has one such question open. */
  record FetchPages(List<Position> positions) implements Message {}

  /** The confirmed bytes that a store has of those histories of one group that have changed. */
  record Holdings(String run, int group, List<Holding> holdings) implements Message {}

  /** The store has sent all its {@link Holdings} for the members with this fingerprint. */
  record AllTold(long placement) implements Message {}

  /** Asks for confirmed bytes, in the order of the histories' ids. */
  record FetchBytes(long id, String run, List<Range> ranges) implements Message {}

  /** Answers {@link FetchBytes}, leaving out the ranges that could not be read. */
  record Bytes(long id, Page page) implements Message {}

  /** Says why a link's credential will not do. The store then closes the link. */
  record Refusal(String cause) implements Message {}

  /** A request for the ledger. */
  record Request(long id, HostRequest request) implements Message {}

  /**
   * Says why the ledger did not commit a request, or has no such text if it did.
   *
   * @param takenIds those of a {@link HostRequest.ClaimIds} that other histories have
   */
  record Reply(long id, String problem, List<Long> takenIds) implements Message {}

  /** A shipper's account of its spools, and why it cannot read some, or no text if it can. */
  record SpoolUse(
      int spools,
      long spoolBytes,
      long unconfirmedBytes,
      String problem,
      @Nullable ClockOffset clock)
      implements Message {}

  /**
   * Asks a store for its time, and to compare the host's clock with those of other hosts.
   *
   * @param clock tells apart the boots and spool roots of one name
   * @param reading from the link's earlier round trips. Without one, nothing is compared
   */
  record ClockQuestion(String host, long clock, @Nullable ClockReading reading, List<String> runs)
      implements Message {}

  /**
   * A store's two clocks, and a difference for each run in which it could compare the host.
   *
   * @param timekeeper the id under which it remembers readings
   */
  record ClockAnswer(
      long timekeeper, long micros, long wallMicros, List<ClockDifference> differences)
      implements Message {}

  /**
   * One stream on one store.
   *
   * @param held each page before this number is either synced to the store's disk or confirmed
   * @param confirmed the pages before this number are known to have been synced by enough stores
   */
  record Position(StreamId stream, long held, long confirmed) {}

  /**
   * One history on one store.
   *
   * @param start the bytes before this are trimmed
   * @param length it can serve all from the start to here; this can fall
   * @param aliveMicros a wall time at which the process was alive with no longer a history, or 0
   * @param behindHoles what else it can serve, in order. A stand-in has nothing but these
   * @param verified what it has read back from its segments; none unless the group is among the
   *     surplus ones of the follower
   */
  record Holding(
      long history,
      long start,
      long length,
      long aliveMicros,
      List<Extent> behindHoles,
      List<Extent> verified) {
    public Holding(long history, long start, long length, long aliveMicros) {
      this(history, start, length, aliveMicros, List.of(), List.of());
    }

    /** The first offset from this one on that the store neither has nor has trimmed. */
    public long firstMissing(long offset) {
      return Extent.firstMissing(behindHoles, Math.max(offset, length));
    }
  }

  /** Some bytes of a history. */
  record Range(long history, long offset, int length) {}
}
