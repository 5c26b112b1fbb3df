package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Identity;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Submitter;
import io.cutwatch.server.raft.voting.RatisStateMachine;
import io.cutwatch.server.raft.voting.Voter;
import io.cutwatch.server.transport.Dialer;
import io.cutwatch.server.transport.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.junit.jupiter.api.AfterEach;

/** Starts single voters, whose peers a test plays. */
abstract class VoterFixture extends ClusterFixture {
  static final long TERM = 1_000;

  final UUID group = UUID.randomUUID();
  private final Dialer dialer = new Dialer(null);
  private final Submitter submitter =
      new Submitter((request, entry) -> new CompletableFuture<>(), () -> {});
  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  Voter voter;
  Replica replica;
  VoterDisk disk;

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable part : started) {
      part.close();
    }
    dialer.close();
    submitter.close();
  }

  Path savedState() throws IOException {
    Path saved = root.resolve("saved");
    assertThat(replica.save(-1, saved)).isTrue();
    return saved;
  }

  /** Sends all but the last, and returns that. */
  Frame allButTheLast(List<Frame> chunks) throws IOException {
    for (Frame chunk : chunks.subList(0, chunks.size() - 1)) {
      voter.answer(chunk);
    }
    return chunks.get(chunks.size() - 1);
  }

  Appends startFollower() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    Seat leader = Seat.fresh(cluster.address(1));
    start(self, List.of(self, leader));
    return new Appends(group, TERM, leader, self);
  }

  void start(Seat self, List<Seat> founders) throws IOException {
    voter = startVoter(self, founders);
  }

  Voter startVoter(Seat seat, List<Seat> founders) throws IOException {
    Path directory = Files.createDirectory(root.resolve(seat.id()));
    disk = new VoterDisk(directory.resolve("voter"));
    disk.erase();
    disk.begin(new Identity(group, seat, founders));
    started.push(disk.mark()::end);
    replica = new Replica(directory.resolve("scratch"), submitter);
    started.push(replica::close);
    var events =
        new RatisStateMachine.Events() {
          @Override
          public void storageReady() {}

          @Override
          public void leaderChanged() {}
        };
    var ticket = Voter.Ticket.fresh(new Identity(group, seat, founders));
    var fresh = new Voter(ticket, disk, replica, dialer, events);
    started.push(fresh);
    fresh.start();
    return fresh;
  }

  /** Returns the index that is acknowledged, having checked that it is on disk. */
  long append(Frame batch) throws IOException {
    long acknowledged = AppendEntriesReplyProto.parseFrom(voter.answer(batch)).getMatchIndex();
    assertThat(voter.flushed()).isGreaterThanOrEqualTo(acknowledged);
    return acknowledged;
  }
}
