package io.cutwatch.server.raft.voting;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Member;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.raft.voting.Voter.Progress;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a voter does while it leads, beyond Raft: it chooses the voters, and knows when to go. */
@SuppressWarnings("FutureReturnValueIgnored") // A hand-over that fails is tried again.
public final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final int FEW_VOTERS = 3;
  private static final int MANY_VOTERS = 5;

  /** After this long, a spare node takes a silent voter's place. */
  private static final Duration DEAD_AFTER = Duration.ofSeconds(30);

  private static final Duration OFFER_STANDS = Duration.ofSeconds(5);
  private static final Duration ROLL_CALL = Duration.ofSeconds(2);
  private static final Duration ROLL_CALL_LOOK = Duration.ofMillis(20);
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

  public Leadership(Voter voter, LedgerView view) {
    this.voter = voter;
    this.view = view;
  }

  public static int wantedVoters(LedgerView view) {
    return wantedVoters(staying(view).size());
  }

  /** The members that may have a seat. */
  public static List<String> staying(LedgerView view) {
    Set<String> leaving = view.leaving();
    return view.members().stream()
        .map(Member::name)
        .filter(name -> !leaving.contains(name))
        .toList();
  }

  public static int wantedVoters(int members) {
    return members >= MANY_VOTERS ? MANY_VOTERS : FEW_VOTERS;
  }

  public synchronized CompletableFuture<Boolean> apply(Request.Apply request) throws IOException {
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
    if (offeredElsewhere || !staying(view).contains(applicant.toString())) {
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

  /** Completes with why the node must keep its vote, or with the empty string. */
  public CompletableFuture<String> dismiss(Request.Dismiss request) throws IOException {
    Address address = request.address();
    List<Seat> seats = settledVoters();
    List<Seat> rest = seats.stream().filter(seat -> !seat.address().equals(address)).toList();
    String refusal = rest.equals(seats) ? "" : whyNeeded(address, rest);
    if (request.trial() || rest.equals(seats) || !refusal.isEmpty()) {
      return CompletableFuture.completedFuture(refusal);
    }
    if (address.equals(voter.identity().seat().address())) {
      // The leader's successor makes the change, which spares the cluster an election timeout.
      voter.handOver(bestFollower().orElseThrow(() -> new IOException("no successor")).seat());
      throw new IOException("the leader is handing over");
    }
    return voter.changeVoters(seats, rest).thenApply(changed -> "");
  }

  /**
   * A change of voters counts as soon as it is logged, and cannot be undone without a majority of
   * the new ones. So they must answer now: one that was heard a moment ago may be gone for good.
   */
  private String whyNeeded(Address address, List<Seat> rest) throws IOException {
    if (rest.isEmpty()) {
      return address + " is the only node that holds the ledger";
    }
    long committed = voter.durable();
    long startNanos = System.nanoTime();
    List<Seat> silent = new ArrayList<>(rest);
    silent.remove(voter.identity().seat());
    while (2 * silent.size() >= rest.size()) {
      settledVoters();
      if (System.nanoTime() - startNanos > ROLL_CALL.toNanos()) {
        return ("%s cannot leave now: the voters that remain would have no majority, since these do"
                + " not answer: %s. Bring them back or take them out first")
            .formatted(address, silent.stream().map(Seat::address).toList());
      }
      Threads.sleep(ROLL_CALL_LOOK);
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      voter.followers().stream()
          .filter(
              f -> f.silence().plusMillis(1).compareTo(waited) < 0 && f.acknowledged() >= committed)
          .forEach(follower -> silent.remove(follower.seat()));
    }
    return "";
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
  public void checkOwnDisk() throws IOException {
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

  public void greeted() {
    looksSinceGreeted.set(0);
  }

  /**
   * Call at a steady pace. A leader that can call out but cannot be called, as behind a firewall,
   * satisfies Raft for ever, though commands reach it only late, by the {@link ReverseForwarder}.
   */
  public void checkReachable() throws IOException {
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
