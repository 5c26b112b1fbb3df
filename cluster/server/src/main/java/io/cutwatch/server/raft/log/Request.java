package io.cutwatch.server.raft.log;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.cutwatch.wire.Address;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What nodes ask of each other's ledgers, beside Raft's own messages. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @JsonSubTypes.Type(Request.Greet.class),
  @JsonSubTypes.Type(Request.Append.class),
  @JsonSubTypes.Type(Request.Collect.class),
  @JsonSubTypes.Type(Request.Ping.class),
  @JsonSubTypes.Type(Request.CommitTime.class),
  @JsonSubTypes.Type(Request.CheckLeader.class),
  @JsonSubTypes.Type(Request.Stand.class),
  @JsonSubTypes.Type(Request.Fetch.class),
  @JsonSubTypes.Type(Request.ReadSnapshot.class),
  @JsonSubTypes.Type(Request.MayHold.class),
  @JsonSubTypes.Type(Request.ReadEras.class),
  @JsonSubTypes.Type(Request.Apply.class),
  @JsonSubTypes.Type(Request.Dismiss.class)
})
public sealed interface Request {
  /** Answered with a {@link PeerState}. It also tells a wiped node where its cluster is. */
  record Greet(@Nullable UUID group, Voters voters) implements Request {}

  /**
   * Answered with true once the entry is committed.
   *
   * @param relay a voter that does not lead should pass it on
   */
  record Append(UUID request, byte[] entry, boolean relay) implements Request {}

  /**
   * The leader asks a follower for the entries that it has sent in vain. The follower waits a while
   * for some, then answers {@link Collected}.
   */
  record Collect(UUID group) implements Request {}

  /** The answer to {@link Collect}. */
  record Collected(List<byte[]> entries) {}

  /** Answered with whether the voter has this id and leads. It waits for no lock or disk. */
  record Ping(String leader) implements Request {}

  /** Answered with the nanoseconds that a sync and a round trip last took the node. */
  record CommitTime() implements Request {}

  /**
   * Asks a follower to ping its leader, which has this id. Answered with {@link Checked}.
   *
   * @param patienceNanos it waits at least so long for the leader
   */
  record CheckLeader(String leader, long patienceNanos) implements Request {}

  /**
   * The answer to {@link CheckLeader}.
   *
   * @param silent the leader neither answered nor sent anything meanwhile
   * @param last the end of the follower's log
   */
  record Checked(String follower, boolean silent, Position last) {}

  /** Asks a follower to stand for election, if its leader and its log are still these. */
  record Stand(String leader, Position last) implements Request {}

  /**
   * Asks a voter for committed entries. It waits a moment for some, then answers {@link Fetched}.
   *
   * @param era that of the entry {@code after}
   * @param held an entry that the observer has applied
   */
  record Fetch(long after, long era, @Nullable EntryPrint held) implements Request {}

  /**
   * The answer to {@link Fetch}.
   *
   * @param entries consecutive
   * @param snapshot given instead, if the log no longer reaches back that far
   * @param diverged the cluster has lost entries that the observer has applied
   */
  record Fetched(
      UUID group,
      Voters voters,
      Address leader,
      List<Committed> entries,
      RaftSnapshots.@Nullable Listing snapshot,
      boolean diverged) {}

  /** An entry of the log. Raft's own have no content. */
  record Committed(long term, byte[] content) {}

  /** Answered with the next bytes of a snapshot's file. */
  record ReadSnapshot(Position snapshot, String file, long offset) implements Request {}

  /**
   * Answered with false if the voter's log shows that it lacks this entry of a log with these
   * terms.
   */
  record MayHold(Position entry, @Nullable EntryPrint print, Terms terms) implements Request {}

  /** Answered with the {@link Eras} of all that the voter has applied. */
  record ReadEras() implements Request {}

  /**
   * Asks the leader for a vote, and is answered with whether there is one to be had.
   *
   * @param id null only asks; otherwise a Raft server is ready under this id, and is seated
   */
  record Apply(UUID group, Address address, @Nullable String id) implements Request {}

  /**
   * Asks the leader to take a node's vote away. Answered with why it will not, or the empty string.
   *
   * @param trial only asks whether it would
   */
  record Dismiss(Address address, boolean trial) implements Request {}
}
