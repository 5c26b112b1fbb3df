package io.cutwatch.server.raft.voting;

import io.cutwatch.ledger.LedgerView;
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
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a voter does while it leads, beyond Raft: it chooses the voters, and knows when to go. */
@SuppressWarnings("FutureReturnValueIgnored") // A hand-over that fails is tried again.
public final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  /** After this long, a spare node takes a silent voter's place. */
  private static final Duration DEAD_AFTER = Duration.ofSeconds(30);

  private static final Duration OFFER_STANDS = Duration.ofSeconds(5);

  /** Voters answer, and a ready applicant asks again, several times in this span. */
  private static final Duration LATELY = Duration.ofMillis(500);

  /** A hand-over that fails holds up commits for half a second. */
  private static final Duration HAND_OVER_PAUSE = Duration.ofSeconds(3);

  private static final Duration ROLL_CALL = Duration.ofSeconds(2);
  private static final Duration ROLL_CALL_LOOK = Duration.ofMillis(20);
  private static final int STALLED_LOOKS = 3;
  private static final Duration STALL_MEMORY = Duration.ofSeconds(5);

  /** Voters greet each other every second or two. Counted in looks, so a pause adds nothing. */
  private static final int UNGREETED_LOOKS = 25;

  private final Voter voter;
  private final LedgerView view;
  private final Queue<Long> stalledLookNanos = new ArrayDeque<>();

  /** Of each member, in this term of office. Observers apply for a seat now and then. */
  private final Map<Address, Long> heardNanos = new ConcurrentHashMap<>();

  private final AtomicInteger looksSinceGreeted = new AtomicInteger();
  private long othersHad = -1;
  private volatile @Nullable Address offeredTo;
  private long offeredNanos;

  /** An applicant that is ready, and is to be seated together with the next. */
  private @Nullable Seat unpaired;

  private long unpairedNanos;
  private volatile long handedOverNanos = System.nanoTime() - HAND_OVER_PAUSE.toNanos();

  public Leadership(Voter voter, LedgerView view) {
    this.voter = voter;
    this.view = view;
  }

  public synchronized CompletableFuture<Boolean> apply(Request.Apply request) throws IOException {
    Address applicant = request.address();
    heardNanos.replace(applicant, System.nanoTime());
    List<Seat> seats = settledVoters();
    if (!request.group().equals(voter.identity().group())) {
      throw new IOException("this is another cluster");
    }
    String id = request.id();
    if (seats.stream().anyMatch(seat -> seat.id().equals(id))) {
      return CompletableFuture.completedFuture(true);
    }
    List<Seat> next = new ArrayList<>(seats);
    if (!next.removeIf(seat -> seat.address().equals(applicant))) {
      Seating seating = seating();
      partnerOf(applicant, seats, seating).ifPresent(next::add);
      if (id != null && seating.needsPartner(applicant, addresses(next))) {
        awaitPartner(new Seat(id, applicant));
        return CompletableFuture.completedFuture(true);
      }
      if (!makeRoom(next, applicant, seating)) {
        return CompletableFuture.completedFuture(false);
      }
    }
    if (id == null) {
      return CompletableFuture.completedFuture(true);
    }
    next.add(new Seat(id, applicant));
    return voter.changeVoters(seats, next).whenComplete((done, failure) -> withdrawOffer());
  }

  private Seating seating() {
    long now = System.nanoTime();
    heardNanos.put(self(), now);
    for (Progress follower : voter.followers()) {
      heardNanos.merge(follower.seat().address(), now - follower.silence().toNanos(), Math::max);
    }
    return new Seating(
        view.members(),
        view.leaving(),
        node -> now - heardNanos.computeIfAbsent(node, unheard -> now) > DEAD_AFTER.toNanos());
  }

  private Optional<Seat> partnerOf(Address applicant, List<Seat> seats, Seating seating) {
    return Optional.ofNullable(unpaired)
        .filter(seat -> isWithin(LATELY, unpairedNanos) && !seat.address().equals(applicant))
        .filter(seat -> seating.needsPartner(seat.address(), addresses(seats)));
  }

  private void awaitPartner(Seat applicant) {
    unpaired = applicant;
    unpairedNanos = System.nanoTime();
    if (applicant.address().equals(offeredTo)) {
      withdrawOffer();
    }
  }

  /** Offers a place to one member at a time, so that hundreds do not all start a Raft server. */
  private boolean makeRoom(List<Seat> seats, Address applicant, Seating seating)
      throws IOException {
    Address offered = offeredTo;
    if (offered != null && !offered.equals(applicant) && isWithin(OFFER_STANDS, offeredNanos)) {
      return false;
    }
    List<Address> rest = seating.beside(applicant, addresses(seats), self()).orElse(null);
    if (rest == null || !canDoWithOnly(rest)) {
      return false;
    }
    if (!rest.contains(self())) {
      throw handOverToLeave();
    }
    seats.removeIf(seat -> !rest.contains(seat.address()));
    offeredTo = applicant;
    offeredNanos = System.nanoTime();
    return true;
  }

  /** A voter that answers is not given up while one that would stay is silent. */
  private boolean canDoWithOnly(List<Address> rest) {
    List<Progress> followers = voter.followers();
    return followers.stream().noneMatch(f -> answers(f) && !rest.contains(f.seat().address()))
        || followers.stream().noneMatch(f -> !answers(f) && rest.contains(f.seat().address()));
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
    if (address.equals(self())) {
      throw handOverToLeave();
    }
    return voter.changeVoters(seats, withoutSurplus(seats).orElse(rest)).thenApply(changed -> "");
  }

  /** The leader's successor makes the change, which spares the cluster an election timeout. */
  private IOException handOverToLeave() throws IOException {
    if (!isWithin(HAND_OVER_PAUSE, handedOverNanos)) {
      handedOverNanos = System.nanoTime();
      voter.handOver(bestFollower().orElseThrow(() -> new IOException("no successor")).seat());
    }
    return new IOException("the leader is handing over");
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

  /** Call at a steady pace. */
  public void look() throws IOException {
    checkOwnDisk();
    checkReachable();
    if (voter.leads()) {
      handOverIfSlow();
      dropSurplusVoters();
    } else {
      heardNanos.clear();
    }
  }

  private void handOverIfSlow() throws IOException {
    if (!isSlow(self()) || isWithin(HAND_OVER_PAUSE, handedOverNanos)) {
      return;
    }
    Seat best = bestFollower().filter(Leadership::answers).map(Progress::seat).orElse(null);
    if (best != null && !isSlow(best.address())) {
      handedOverNanos = System.nanoTime();
      LOG.warn("This node is slow, so {} is to lead", best.address());
      voter.handOver(best);
    }
  }

  private synchronized void dropSurplusVoters() throws IOException {
    Voters voters = voter.voters();
    List<Seat> seats = voters.current();
    if (seats.size() <= Seating.FEW_VOTERS
        || !voters.previous().isEmpty()
        || seating().awaitsALeave(addresses(seats))) {
      return;
    }
    List<Seat> rest = withoutSurplus(seats).orElse(null);
    if (rest != null && !voter.isBeyondMending()) {
      voter.changeVoters(seats, rest);
    }
  }

  private Optional<List<Seat>> withoutSurplus(List<Seat> seats) {
    return seating()
        .fewer(addresses(seats), self())
        .filter(this::canDoWithOnly)
        .map(rest -> seats.stream().filter(seat -> rest.contains(seat.address())).toList());
  }

  /**
   * Ratis commits nothing that the leader has not synced itself, not even word that it is slow. So
   * it hands over at once if its disk is often a whole look behind a follower's.
   */
  private void checkOwnDisk() throws IOException {
    boolean syncing = voter.leads() && voter.flushed() < voter.lastLogged().index();
    Optional<Progress> best = syncing ? bestFollower() : Optional.empty();
    long now = System.nanoTime();
    stalledLookNanos.removeIf(then -> now - then > STALL_MEMORY.toNanos());
    if (best.isPresent() && voter.flushed() < othersHad) {
      stalledLookNanos.add(now);
    }
    othersHad = best.map(Progress::acknowledged).orElse(-1L);
    if (best.isPresent() && stalledLookNanos.size() >= STALLED_LOOKS) {
      stalledLookNanos.clear();
      LOG.warn("The ledger's disk is slow, so {} is to lead", best.get().seat().address());
      voter.handOver(best.get().seat());
    }
  }

  public void greeted() {
    looksSinceGreeted.set(0);
  }

  /**
   * A leader that can call out but cannot be called, as behind a firewall, satisfies Raft for ever,
   * though commands reach it only late, by the {@link ReverseForwarder}.
   */
  private void checkReachable() throws IOException {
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
            Comparator.comparing(Leadership::answers)
                .thenComparing(
                    follower -> !view.leaving().contains(follower.seat().address().toString()))
                .thenComparing(follower -> !isSlow(follower.seat().address()))
                .thenComparingLong(Progress::acknowledged)
                .thenComparing(Progress::silence, Comparator.reverseOrder()));
  }

  private boolean isSlow(Address node) {
    return view.slow().contains(node.toString());
  }

  private Address self() {
    return voter.identity().seat().address();
  }

  private static boolean answers(Progress follower) {
    return follower.silence().compareTo(LATELY) < 0;
  }

  private static boolean isWithin(Duration span, long sinceNanos) {
    return System.nanoTime() - sinceNanos < span.toNanos();
  }

  private static List<Address> addresses(List<Seat> seats) {
    return seats.stream().map(Seat::address).toList();
  }
}
