package io.cutwatch.server.raft.voting;

import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Submitter;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a follower's entries to a leader that it hears but cannot call, as behind a firewall. The
 * leader keeps a call open to each follower, which answers it with whatever is overdue. That needs
 * no election, so it can be quick: a false alarm costs one repeated entry.
 */
@SuppressWarnings("FutureReturnValueIgnored") // An entry that fails here is overdue again later.
public final class ReverseForwarder {
  private static final Logger LOG = LoggerFactory.getLogger(ReverseForwarder.class);
  private static final Duration WAIT = Duration.ofSeconds(2);
  private static final Duration PATIENCE = WAIT.plusSeconds(2);

  private final Rpc rpc;
  private final Submitter submitter;
  private final Set<Address> calling = ConcurrentHashMap.newKeySet();
  private final Queue<CompletableFuture<Request.Collected>> callers = new ConcurrentLinkedQueue<>();

  public ReverseForwarder(Rpc rpc, Submitter submitter) {
    this.rpc = rpc;
    this.submitter = submitter;
  }

  public CompletableFuture<Request.Collected> answer() {
    var answer = new CompletableFuture<Request.Collected>();
    callers.removeIf(CompletableFuture::isDone);
    callers.add(answer);
    return answer.completeOnTimeout(
        new Request.Collected(List.of()), WAIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Call at a steady pace. */
  public void look(Voter voter) {
    if (voter.leads()) {
      for (Address follower : voter.voters().addresses()) {
        if (!follower.equals(voter.identity().seat().address()) && calling.add(follower)) {
          collect(voter, follower);
        }
      }
    } else if (callers.stream().anyMatch(caller -> !caller.isDone())) {
      List<byte[]> overdue = submitter.takeOverdue();
      if (!overdue.isEmpty()) {
        // All of them, since some may be former leaders.
        List.copyOf(callers).forEach(caller -> caller.complete(new Request.Collected(overdue)));
      }
    }
  }

  private void collect(Voter voter, Address follower) {
    var request = new Request.Collect(voter.identity().group());
    rpc.call(follower, request, Request.Collected.class, PATIENCE)
        .whenComplete(
            (collected, failure) -> {
              calling.remove(follower);
              if (failure == null) {
                append(voter, collected.entries());
                if (voter.leads() && !collected.entries().isEmpty() && calling.add(follower)) {
                  collect(voter, follower);
                }
              }
            });
  }

  private static void append(Voter voter, List<byte[]> entries) {
    try {
      for (byte[] entry : entries) {
        voter.append(entry);
      }
    } catch (IOException e) {
      LOG.debug("Cannot append what a follower handed over", e);
    }
  }
}
