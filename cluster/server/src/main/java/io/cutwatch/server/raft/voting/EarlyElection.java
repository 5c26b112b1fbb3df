package io.cutwatch.server.raft.voting;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Request.Checked;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a silent leader before the election timeout, when an entry waits for it. The follower
 * with that entry pings the leader, and then has the others do so. If a quorum finds it silent, the
 * one with the best log stands. Raft is safe whenever a member stands, so a false alarm costs only
 * an election; and a follower that is cut off finds no quorum, and disturbs nobody. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // If any step fails, the timeout still comes.
public final class EarlyElection {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyElection.class);
  private static final long OWN_PING_MILLIS = 10;

  /** With the waits before it, longer than a young collection stops the leader. */
  private static final long OTHERS_PING_MILLIS = 25;

  private static final long POLL_MILLIS = 80;

  /** Far longer than those, since a call that times out loses its connections. */
  private static final Duration CALL_PATIENCE = Duration.ofSeconds(1);

  /** Every follower chooses alike, so that two which check at once split no vote. */
  private static final Comparator<Checked> FITNESS =
      Comparator.comparing(Checked::last).thenComparing(Checked::follower);

  private final Rpc rpc;
  private final PingTimes pings = new PingTimes();
  private final AtomicBoolean rehearsed = new AtomicBoolean();
  private final AtomicBoolean checking = new AtomicBoolean();

  public EarlyElection(Rpc rpc) {
    this.rpc = rpc;
  }

  /** Call while an entry is late. */
  public void checkLeader(Voter voter) {
    Seat leader = voter.followedLeader().orElse(null);
    if (leader == null || !checking.compareAndSet(false, true)) {
      return;
    }
    var check = new Check(voter, leader).timed();
    check
        .after(OWN_PING_MILLIS, check.patienceNanos)
        .thenCompose(
            own ->
                own.silent()
                    ? poll(check).thenAccept(others -> decide(check, others))
                    : completedFuture(null))
        .whenComplete((ignored, failure) -> checking.set(false));
  }

  /**
   * Call now and then. The first call as a follower sends each message once, to no effect, since
   * loading their classes would take longer than an election.
   */
  public void rehearse(Voter voter) {
    Seat leader = voter.followedLeader().orElse(null);
    if (leader != null && rehearsed.compareAndSet(false, true)) {
      var check = new Check(voter, leader);
      var never = new Request.Stand(leader.id(), new Position(-1, -1));
      Address self = voter.identity().seat().address();
      check
          .after(OWN_PING_MILLIS, check.patienceNanos)
          .thenCompose(own -> poll(check).thenApply(others -> choose(voter.voters(), own, others)))
          .thenCompose(ignored -> rpc.call(self, never, Boolean.class, CALL_PATIENCE));
    }
  }

  public CompletableFuture<Checked> answer(Voter voter, Request.CheckLeader request)
      throws IOException {
    Seat leader =
        voter
            .followedLeader()
            .filter(seat -> seat.id().equals(request.leader()))
            .orElseThrow(() -> new IOException("this voter does not follow that leader"));
    return new Check(voter, leader).after(OTHERS_PING_MILLIS, request.patienceNanos());
  }

  private CompletableFuture<List<Checked>> poll(Check own) {
    var request = new Request.CheckLeader(own.leader.id(), own.patienceNanos);
    long patienceNanos = MILLISECONDS.toNanos(POLL_MILLIS) + own.patienceNanos;
    List<CompletableFuture<Checked>> answers = new ArrayList<>();
    for (Seat seat : own.voter.voters().all()) {
      if (!seat.equals(own.leader) && !seat.equals(own.voter.identity().seat())) {
        var none = new Checked(seat.id(), false, Position.NONE);
        answers.add(
            rpc.call(seat.address(), request, Checked.class, CALL_PATIENCE)
                .exceptionally(failure -> none)
                .completeOnTimeout(none, patienceNanos, NANOSECONDS));
      }
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(all -> answers.stream().map(CompletableFuture::join).toList());
  }

  private void decide(Check check, List<Checked> others) {
    Voters voters = check.voter.voters();
    Checked best = choose(voters, check.soFar(), others).orElse(null);
    if (best != null) {
      Seat candidate = voters.find(best.follower()).orElseThrow();
      var stand = new Request.Stand(check.leader.id(), best.last());
      rpc.call(candidate.address(), stand, Boolean.class, CALL_PATIENCE)
          .thenAccept(
              stands -> {
                if (stands) {
                  LOG.warn(
                      "The ledger's leader {} is silent, so {} stands",
                      check.leader.address(),
                      candidate.address());
                }
              });
    }
  }

  /** Who should stand, if anyone. */
  public static Optional<Checked> choose(Voters voters, Checked own, List<Checked> others) {
    List<Checked> silent = new ArrayList<>(List.of(own));
    others.stream().filter(Checked::silent).forEach(silent::add);
    boolean agreed =
        own.silent()
            && voters.isQuorum(silent.stream().map(Checked::follower).collect(Collectors.toSet()));
    return agreed ? Optional.of(Collections.max(silent, FITNESS)) : Optional.empty();
  }

  /** One follower's ping of the leader. */
  private final class Check {
    final Voter voter;
    final Seat leader;
    private final long askedNanos = System.nanoTime();
    final long patienceNanos = pings.patienceNanos(askedNanos);
    private final long appendsBefore;
    private final CompletableFuture<Boolean> leads;

    Check(Voter voter, Seat leader) {
      this.voter = voter;
      this.leader = leader;
      appendsBefore = voter.appendsHeard();
      leads =
          rpc.call(leader.address(), new Request.Ping(leader.id()), Boolean.class, CALL_PATIENCE)
              .exceptionally(failure -> false);
    }

    Check timed() {
      leads.thenAccept(
          elected -> {
            if (elected) {
              long nowNanos = System.nanoTime();
              pings.answered(nowNanos - askedNanos, nowNanos);
            }
          });
      return this;
    }

    /** Sooner, if the ping is answered or refused. */
    CompletableFuture<Checked> after(long millis, long leastNanos) {
      long nanos = Math.max(MILLISECONDS.toNanos(millis), leastNanos);
      return leads.copy().completeOnTimeout(false, nanos, NANOSECONDS).thenApply(any -> soFar());
    }

    Checked soFar() {
      boolean silent = !leads.getNow(false) && voter.appendsHeard() == appendsBefore;
      return new Checked(voter.identity().seat().id(), silent, voter.lastLogged());
    }
  }
}
