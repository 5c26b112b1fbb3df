package io.cutwatch.server.raft.disk;

import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether a restarted voter may vote again while no quorum exists without it, as after a
 * loss of power. Pure.
 *
 * <p>Returning voters come in one at a time, the most up-to-date log first, and only until they are
 * a quorum. That quorum has the best log of all who answered, and cannot elect a worse one. So if
 * all voters answer, no commit is lost as long as one of its copies is intact, even if nobody can
 * tell which disk is an old one. If one does not answer, it may hold the only copy, so a voter must
 * prove that it has forgotten nothing.
 *
 * <p>If all answer, but too few have their disks, no quorum will ever form. The best log then goes
 * on alone if a user forces it, and the others join it as new members.
 */
public final class VoteAdmission {
  /** How long a quorum waits for the remaining voters. */
  public static final Duration GRACE = Duration.ofSeconds(2);

  /** How long it waits for voters that should come in first, or elect a leader, but do not. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  /** There are at most five voters. */
  private static final int MOST_IN_A_MINORITY = 2;

  /** {@code cluster force} breaks a tie in the same way. */
  private static final Comparator<PeerState> BEST_FIRST =
      Comparator.comparing(PeerState::last)
          .reversed()
          .thenComparing(peer -> peer.address().toString());

  /** What is known of a disk's age, apart from what the other voters have seen. */
  public enum Proof {
    /** It has reached its {@link MemoryMark}, or a user has forced it. */
    CURRENT,
    /** Nothing shows that it was set back, and nothing that it was not. */
    NONE,
    /** The files are not all as the voter wrote them. */
    COPY,
    /** It is known to be old, and a user wants it to vote all the same, as in a restore. */
    RESTORED
  }

  private final PeerState self;
  private final List<PeerState> answers;
  private final Voters voters;
  private final PeerState bestDisk;
  private final List<PeerState> usable;

  public VoteAdmission(PeerState self, List<PeerState> answers) {
    this.self = self;
    this.answers = answers;
    List<PeerState> withDisks = all().filter(PeerState::hasUsableDisk).sorted(BEST_FIRST).toList();
    this.bestDisk = withDisks.get(0);
    this.voters = bestDisk.voters();
    this.usable = withDisks.stream().filter(peer -> voters.find(peer.id()).isPresent()).toList();
  }

  /** The furthest that anyone, this node included, has seen its disk get. */
  public Sighting witnessed() {
    return all()
        .map(peer -> peer.seen().getOrDefault(self.id(), Sighting.NONE))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** The furthest commit that anyone knows of. */
  public Sighting furthestCommit() {
    return all()
        .flatMap(peer -> peer.seen().values().stream())
        .max(Comparator.naturalOrder())
        .orElse(Sighting.NONE);
  }

  /** Even the best log is old, so its voters may have been replaced. */
  public boolean lacksCommits() {
    return furthestCommit().isBeyond(best());
  }

  /** The plan's log is at hand. A shorter one would give up more than the user was shown. */
  public boolean canFollow(Consent.Plan plan) {
    return all()
        .filter(peer -> peer.hasUsableDisk() && peer.address().equals(plan.from()))
        .anyMatch(peer -> peer.last().compareTo(plan.last()) >= 0);
  }

  /** It needs nobody else for a majority, so no other disk can have what it has forgotten. */
  public boolean isOnlyVoter() {
    return voters.isQuorum(Set.of(self.id()));
  }

  /**
   * The disks that answer are so few that they could all be old, and still be a minority of the
   * voters of a cluster that has grown since.
   */
  public boolean mayAllBeOld() {
    return usable.size() <= MOST_IN_A_MINORITY;
  }

  /** Whether so many silent nodes could be the rest of that cluster. */
  public boolean couldHaveGoneOn(int silentNodes) {
    return silentNodes >= usable.size();
  }

  private Stream<PeerState> all() {
    return Stream.concat(Stream.of(self), answers.stream());
  }

  /** Wherever any of those who answer last knew of a voter. */
  public List<Address> named() {
    return all().flatMap(peer -> peer.voters().addresses().stream()).distinct().toList();
  }

  public Voters voters() {
    return voters;
  }

  /** The end of the most up-to-date log of all who answer. */
  public Position best() {
    return bestDisk.last();
  }

  public long highestTerm() {
    return all().mapToLong(PeerState::term).max().orElseThrow();
  }

  /**
   * The first term of a new era. That is the planned one, unless this disk has been in it, it has
   * entries, or a later one has begun.
   */
  public long termOfNewEra(long planned) {
    long used = Math.max(furthestCommit().era(), Eras.of(Math.max(self.term(), best().term())));
    long begun = Eras.of(highestTerm());
    return planned > used && planned >= begun
        ? Eras.firstTermOf(planned)
        : Eras.termBeyond(Math.max(used, begun));
  }

  public boolean quorumAnswers() {
    return usable.contains(self) && voters.isQuorum(ids(usable.stream()));
  }

  /**
   * Returns what the voter must wait for, or nothing if it may vote.
   *
   * @param waited since a quorum began to answer
   */
  public Optional<String> obstacle(Proof proof, Duration waited) {
    if (!quorumAnswers()) {
      return Optional.of("a majority of the voters " + voters.addresses());
    }
    if (proof == Proof.COPY && ids(usable.stream()).size() < voters.all().size()) {
      return Optional.of("all of the voters " + voters.addresses() + ", as its files are a copy");
    }
    if (proof == Proof.RESTORED && oldDisk().isPresent()) {
      return oldDisk();
    }
    List<Address> missing = silent(voters.addresses());
    if (!missing.isEmpty() && proof != Proof.CURRENT) {
      return Optional.of(unproven(missing));
    }
    if (lacksCommits() && (proof == Proof.NONE || proof == Proof.COPY)) {
      return Optional.of(lostEntry(furthestCommit().index()));
    }
    if (!missing.isEmpty() && waited.compareTo(GRACE) < 0) {
      return Optional.of("the remaining voters");
    }
    boolean harmless =
        proof == Proof.CURRENT || (proof == Proof.NONE && self.last().equals(best()));
    if (harmless && waited.compareTo(PATIENCE) >= 0) {
      return Optional.empty();
    }
    // Those before it may be unable to start or to elect. The best log is in already.
    if (proof != Proof.COPY && waited.compareTo(PATIENCE) >= 0 && bestVoter().isPresent()) {
      return Optional.empty();
    }
    if (voters.isQuorum(ids(usable.stream().filter(peer -> peer.standing() == Standing.VOTING)))) {
      return Optional.of("the other voters to elect a leader");
    }
    PeerState next =
        usable.stream().filter(p -> p.standing() == Standing.RETURNING).findFirst().orElseThrow();
    return next.equals(self)
        ? Optional.empty()
        : Optional.of(
            next.address() + " to vote first (if it cannot, see `cutwatch cluster force`)");
  }

  /** What to wait for if these silent nodes may have what the disk has forgotten. */
  public static String unproven(List<Address> silent) {
    return "the voters "
        + silent
        + ", as it cannot prove that its disk is current (if they are gone for good, see"
        + " `cutwatch cluster force`)";
  }

  /** What to wait for if an entry is known that no answering disk has. */
  public static String lostEntry(long index) {
    return "a disk that has entry " + index + " (if none is left, see `cutwatch cluster force`)";
  }

  /** The disks that answer cannot elect the best log, with this one or without. */
  public boolean lacksDisks() {
    return !voters.current().contains(new Seat(bestDisk.id(), bestDisk.address()))
        || !voters.isQuorum(ids(usable.stream()));
  }

  /** What a disk that is forced must wait for, before it goes on as the only voter. */
  public Optional<String> obstacleToGoingAlone() {
    List<Address> missing = silent(named());
    if (!missing.isEmpty()) {
      return Optional.of("the nodes " + missing + " to answer, with or without their disks");
    }
    Set<String> voting = ids(all().filter(peer -> peer.standing() == Standing.VOTING));
    if (all().anyMatch(peer -> peer.voters().isQuorum(voting))) {
      return Optional.of("the other voters to elect a leader");
    }
    return bestDisk.equals(self)
        ? oldDisk()
        : Optional.of(bestDisk.address() + ", which has the best log, to be forced");
  }

  /** It is the best of the backups, and the user may be about to force it. */
  private Optional<String> oldDisk() {
    return answers.stream()
        .filter(peer -> !peer.hasUsableDisk() && peer.last().compareTo(best()) > 0)
        .findFirst()
        .map(peer -> "the old disk of " + peer.address() + " to be forced, or emptied");
  }

  private List<Address> silent(List<Address> nodes) {
    Set<Address> heard = all().map(PeerState::address).collect(Collectors.toSet());
    return nodes.stream().filter(node -> !heard.contains(node)).toList();
  }

  /** A node that has the best log, and votes already. */
  public Optional<Address> bestVoter() {
    return usable.stream()
        .filter(peer -> peer.standing() == Standing.VOTING && peer.last().equals(best()))
        .map(PeerState::address)
        .findFirst();
  }

  private static Set<String> ids(Stream<PeerState> peers) {
    return peers.map(PeerState::id).collect(Collectors.toSet());
  }
}
