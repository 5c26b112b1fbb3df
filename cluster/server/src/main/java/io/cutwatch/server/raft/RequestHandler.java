package io.cutwatch.server.raft;

import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.log.Forwarder;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Submitter;
import io.cutwatch.server.raft.voting.EarlyElection;
import io.cutwatch.server.raft.voting.ReverseForwarder;
import io.cutwatch.server.raft.voting.Voter;
import io.cutwatch.server.transport.Acceptor;
import io.cutwatch.server.transport.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Answers what other nodes send to this one's ledger: their {@link Request}s, and Raft's messages.
 */
final class RequestHandler implements Acceptor.Handler {
  private final Supervisor supervisor;
  private final KnownPeers knownPeers;
  private final Submitter submitter;
  private final ReverseForwarder reverseForwarder;
  private final EarlyElection election;
  private final CommitTimer timer;

  RequestHandler(
      Supervisor supervisor,
      KnownPeers knownPeers,
      Submitter submitter,
      ReverseForwarder reverseForwarder,
      EarlyElection election,
      CommitTimer timer) {
    this.timer = timer;
    this.election = election;
    this.supervisor = supervisor;
    this.knownPeers = knownPeers;
    this.submitter = submitter;
    this.reverseForwarder = reverseForwarder;
  }

  @Override
  public byte[] answer(Frame frame) throws IOException, InterruptedException {
    return switch (frame.kind()) {
      case REQUEST -> Rpc.serve(frame, this::answer);
      case FORWARD -> appendAll(Forwarder.read(frame));
      default -> supervisor.requireOffice().voter().answer(frame);
    };
  }

  private byte[] appendAll(List<Request.Append> appends) throws IOException, InterruptedException {
    Voter voter = supervisor.requireOffice().voter();
    List<CompletableFuture<Boolean>> commits = new ArrayList<>();
    for (Request.Append append : appends) {
      commits.add(append(append, voter));
    }
    for (CompletableFuture<Boolean> commit : commits) {
      Rpc.outcome(commit);
    }
    return new byte[0];
  }

  private CompletableFuture<?> answer(Request request) throws IOException, InterruptedException {
    if (request instanceof Request.Greet greet) {
      return CompletableFuture.completedFuture(answerGreeting(greet));
    } else if (request instanceof Request.CommitTime) {
      return CompletableFuture.completedFuture(timer.latestNanos());
    }
    Supervisor.Office office = supervisor.requireOffice();
    Voter voter = office.voter();
    if (request instanceof Request.Append append) {
      return append(append, voter);
    } else if (request instanceof Request.Collect collect) {
      if (!collect.group().equals(voter.identity().group())) {
        throw new IOException("this is another cluster");
      }
      return reverseForwarder.answer();
    } else if (request instanceof Request.Ping ping) {
      return CompletableFuture.completedFuture(voter.isElected(ping.leader()));
    } else if (request instanceof Request.CheckLeader check) {
      return election.answer(voter, check);
    } else if (request instanceof Request.Stand stand) {
      return CompletableFuture.completedFuture(voter.stand(stand));
    } else if (request instanceof Request.Fetch fetch) {
      return CompletableFuture.completedFuture(voter.feed().fetch(fetch));
    } else if (request instanceof Request.ReadSnapshot read) {
      return CompletableFuture.completedFuture(voter.feed().readSnapshot(read));
    } else if (request instanceof Request.MayHold question) {
      return CompletableFuture.completedFuture(voter.mayHold(question));
    } else if (request instanceof Request.ReadEras) {
      return CompletableFuture.completedFuture(voter.eras());
    } else if (request instanceof Request.Apply apply) {
      return office.leadership().apply(apply);
    }
    return office.leadership().dismiss((Request.Dismiss) request);
  }

  private CompletableFuture<Boolean> append(Request.Append append, Voter voter) throws IOException {
    return append.relay() && !voter.leads() && supervisor.raftLeader().isPresent()
        ? submitter
            .submit(append.request(), append.entry())
            .orTimeout(Forwarder.PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .thenApply(refusal -> true)
        : voter.append(append.entry());
  }

  private PeerState answerGreeting(Request.Greet greeting) throws IOException {
    supervisor.office().ifPresent(office -> office.leadership().greeted());
    UUID group = greeting.group();
    if (group != null && knownPeers.group() == null) {
      knownPeers.learn(group, greeting.voters());
    } else if (group != null && group.equals(knownPeers.group())) {
      knownPeers.hearOf(greeting.voters().addresses());
    }
    return supervisor.state().orElseThrow(() -> new IOException("still reading its disk"));
  }
}
