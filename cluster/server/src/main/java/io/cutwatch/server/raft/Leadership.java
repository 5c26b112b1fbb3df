package io.cutwatch.server.raft;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.server.raft.Voter.Progress;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a voter does while it leads, beyond Raft: it chooses the voters, and knows when to go. */
@SuppressWarnings("FutureReturnValueIgnored") // A hand-over that fails is tried again.
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final int FEW_VOTERS = 3;
  private static final int MANY_VOTERS = 5;

  /** After this long, a spare node takes a silent voter's place. */
  private static final Duration DEAD_AFTER = Duration.ofSeconds(30);

  private static final Duration OFFER_STANDS = Duration.ofSeconds(5);
  private static final int SLOW_LOOKS = 3;
  private static final Duration SLOW_MEMORY = Duration.ofSeconds(5);

  /** Voters greet each other every second or two. Counted in looks, so a pause adds nothing. */
  private static final int UNGREETED_LOOKS = 25;

  private final Voter voter;
  private final LedgerView view;
  private final Queue<Long> slowLookNanos = new ArrayDeque<>();
  private final AtomicInteger looksSinceGreeted = new AtomicInteger();
  private long othersHad = -1;
  private volatile @Nullable Address offeredTo;
  private long offeredNanos;

  Leadership(Voter voter, LedgerView view) {
    this.voter = voter;
    this.view = view;
  }

  static int wantedVoters(LedgerView view) {
    return wantedVoters(view.members().size());
  }

  static int wantedVoters(int members) {
    return members >= MANY_VOTERS ? MANY_VOTERS : FEW_VOTERS;
  }

  synchronized CompletableFuture<Boolean> apply(Request.Apply request) throws IOException {
    List<Seat> seats = settledVoters();
    if (!request.group().equals(voter.identity().group())) {
      throw new IOException("this is another cluster");
    }
    String id = request.id();
    if (seats.stream().anyMatch(seat -> seat.id().equals(id))) {
      return CompletableFuture.completedFuture(true);
    }
    List<Seat> next = new ArrayList<>(seats);
    if (!next.removeIf(seat -> seat.address().equals(request.address()))
        && !makeRoom(next, request.address())) {
      return CompletableFuture.completedFuture(false);
    }
    if (id == null) {
      return CompletableFuture.completedFuture(true);
    }
    next.add(new Seat(id, request.address()));
    return voter.changeVoters(seats, next).whenComplete((done, failure) -> withdrawOffer());
  }

  /** Offers a place to one member at a time, so that hundreds do not all start a Raft server. */
  private boolean makeRoom(List<Seat> seats, Address applicant) {
    Address offered = offeredTo;
    boolean offeredElsewhere =
        offered != null
            && !offered.equals(applicant)
            && System.nanoTime() - offeredNanos < OFFER_STANDS.toNanos();
    if (offeredElsewhere
        || view.members().stream().noneMatch(m -> m.name().equals(applicant.toString()))) {
      return false;
    }
    if (seats.size() >= wantedVoters(view)) {
      Optional<Progress> dead =
          voter.followers().stream().filter(f -> f.silence().compareTo(DEAD_AFTER) > 0).findFirst();
      if (dead.isEmpty() || !seats.remove(dead.get().seat())) {
        return false;
      }
    }
    offeredTo = applicant;
    offeredNanos = System.nanoTime();
    return true;
  }

  /** Takes no lock: Ratis calls it under its own, for which {@link #apply} may be waiting. */
  private void withdrawOffer() {
    offeredTo = null;
  }

  CompletableFuture<Boolean> dismiss(Address address) throws IOException {
    List<Seat> seats = settledVoters();
    List<Seat> rest = seats.stream().filter(seat -> !seat.address().equals(address)).toList();
    if (rest.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    if (address.equals(voter.identity().seat().address())) {
      // The leader's successor makes the change, which spares the cluster an election timeout.
      voter.handOver(bestFollower().orElseThrow(() -> new IOException("no successor")).seat());
      throw new IOException("the leader is handing over");
    }
    return voter.changeVoters(seats, rest);
  }

  private List<Seat> settledVoters() throws IOException {
    Voters voters = voter.voters();
    if (!voter.leads() || !voters.previous().isEmpty()) {
      throw new IOException("not the leader, or the voters are changing");
    }
    return voters.current();
  }

  /**
   * Call at a steady pace. Ratis commits nothing that the leader has not synced itself, so one slow
   * disk would slow the whole cluster. If it is often a whole look behind a follower, hand over.
   */
  void checkOwnDisk() throws IOException {
    boolean syncing = voter.leads() && voter.flushed() < voter.lastLogged().index();
    Optional<Progress> best = syncing ? bestFollower() : Optional.empty();
    long now = System.nanoTime();
    slowLookNanos.removeIf(then -> now - then > SLOW_MEMORY.toNanos());
    if (best.isPresent() && voter.flushed() < othersHad) {
      slowLookNanos.add(now);
    }
    othersHad = best.map(Progress::acknowledged).orElse(-1L);
    if (best.isPresent() && slowLookNanos.size() >= SLOW_LOOKS) {
      slowLookNanos.clear();
      LOG.warn("The ledger's disk is slow, so {} is to lead", best.get().seat().address());
      voter.handOver(best.get().seat());
    }
  }

  void greeted() {
    looksSinceGreeted.set(0);
  }

  /**
   * Call at a steady pace. A leader that can call out but cannot be called, as behind a firewall,
   * satisfies Raft for ever, though commands reach it only late, by the {@link ReverseForwarder}.
   */
  void checkReachable() throws IOException {
    if (looksSinceGreeted.incrementAndGet() < UNGREETED_LOOKS) {
      return;
    }
    Optional<Progress> best = voter.leads() ? bestFollower() : Optional.empty();
    if (best.isPresent()) {
      looksSinceGreeted.set(0);
      LOG.warn(
          "No other node reaches the ledger here, so {} is to lead", best.get().seat().address());
      voter.handOver(best.get().seat());
    }
  }

  private Optional<Progress> bestFollower() {
    return voter.followers().stream()
        .max(
            Comparator.comparingLong(Progress::acknowledged)
                .thenComparing(Progress::silence, Comparator.reverseOrder()));
  }
}
