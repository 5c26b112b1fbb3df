package io.cutwatch.server.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.server.raft.disk.VoteAdmission.Proof;
import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VoteAdmissionTest {
  private static final Duration NOW = Duration.ZERO;

  /** Whatever the disks hold, the quorum that forms has the best log, and so every commit. */
  @Test
  void whenAllAnswerTheFirstQuorumHasTheBestLog() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      int size = random.nextBoolean() ? 3 : 5;
      int stillVoting = random.nextInt(size / 2 + 1);
      List<PeerState> peers = new ArrayList<>();
      for (int i = 0; i < size; i++) {
        var last = new Position(random.nextInt(3), random.nextInt(4));
        peers.add(peer(i, size, i < stillVoting ? Standing.VOTING : Standing.RETURNING, last));
      }
      for (int turn = 0; turn < 200; turn++) {
        int i = random.nextInt(size);
        PeerState self = peers.get(i);
        List<PeerState> others = peers.stream().filter(peer -> !peer.equals(self)).toList();
        if (self.standing() == Standing.RETURNING
            && new VoteAdmission(self, others)
                .obstacle(Proof.values()[random.nextInt(3)], NOW)
                .isEmpty()) {
          peers.set(i, peer(i, size, Standing.VOTING, self.last()));
        }
      }
      Position best = Collections.max(peers.stream().map(PeerState::last).toList());
      assertThat(peers.stream().filter(peer -> peer.standing() == Standing.VOTING))
          .as("seed %d", seed)
          .hasSize(size / 2 + 1)
          .anyMatch(peer -> peer.last().equals(best));
    }
  }

  @Test
  void aBareQuorumWaitsAMomentAndNeverIncludesACopy() {
    var admission =
        new VoteAdmission(
            peer(0, 3, Standing.RETURNING, new Position(1, 5)),
            List.of(peer(1, 3, Standing.VOTING, new Position(1, 5))));
    assertThat(admission.obstacle(Proof.CURRENT, NOW)).isPresent();
    assertThat(admission.obstacle(Proof.CURRENT, VoteAdmission.GRACE)).isEmpty();
    assertThat(admission.obstacle(Proof.COPY, Duration.ofDays(1))).isPresent();
  }

  /** It is asked under its name, and under another spelling that the user gave as a peer. */
  @Test
  void aVoterThatAnswersTwiceDoesNotStandInForALostDisk() {
    PeerState self = peer(0, 3, Standing.RETURNING, new Position(1, 5));
    PeerState voting = peer(1, 3, Standing.VOTING, new Position(1, 5));
    PeerState wiped = peer(2, 3, Standing.OBSERVING, Position.NONE);
    var admission = new VoteAdmission(self, List.of(voting, voting, wiped));
    assertThat(admission.obstacle(Proof.COPY, Duration.ofDays(1))).isPresent();
  }

  @Test
  void withoutProofAVoterWaitsUntilEveryOtherAnswersWithOrWithoutADisk() {
    PeerState self = peer(0, 3, Standing.RETURNING, new Position(1, 5));
    PeerState voting = peer(1, 3, Standing.VOTING, new Position(1, 5));
    PeerState wiped = peer(2, 3, Standing.OBSERVING, Position.NONE);
    assertThat(new VoteAdmission(self, List.of(voting)).obstacle(Proof.NONE, Duration.ofDays(1)))
        .hasValueSatisfying(reason -> assertThat(reason).contains(wiped.address().toString()));
    assertThat(new VoteAdmission(self, List.of(voting, wiped)).obstacle(Proof.NONE, NOW)).isEmpty();
  }

  @Test
  void withoutProofAVoterNeverOvertakesABetterLog() {
    var admission =
        new VoteAdmission(
            peer(0, 3, Standing.RETURNING, new Position(1, 5)),
            List.of(
                peer(1, 3, Standing.VOTING, new Position(1, 5)),
                peer(2, 3, Standing.RETURNING, new Position(1, 9))));
    assertThat(admission.obstacle(Proof.NONE, Duration.ofDays(1))).isPresent();
  }

  @Test
  void aVoterThatCannotStartIsPassedOverOnceTheBestLogVotes() {
    var best = new Position(1, 9);
    PeerState behind = peer(2, 3, Standing.RETURNING, new Position(1, 5));
    PeerState stuck = peer(0, 3, Standing.RETURNING, best);
    var admission = new VoteAdmission(behind, List.of(stuck, peer(1, 3, Standing.VOTING, best)));
    assertThat(admission.obstacle(Proof.NONE, NOW)).isPresent();
    assertThat(admission.obstacle(Proof.NONE, VoteAdmission.PATIENCE)).isEmpty();
    assertThat(admission.obstacle(Proof.COPY, Duration.ofDays(1))).isPresent();
  }

  @Test
  void nodesWithoutDisksMakeNoQuorum() {
    var admission =
        new VoteAdmission(
            peer(0, 3, Standing.RETURNING, new Position(1, 5)),
            List.of(
                peer(1, 3, Standing.OBSERVING, Position.NONE),
                peer(2, 3, Standing.FOUNDING, Position.NONE)));
    assertThat(admission.obstacle(Proof.CURRENT, Duration.ofDays(1))).isPresent();
  }

  @Test
  void forcedDisksShareThePlannedEraUnlessItHasEntries() {
    long era = 7;
    long first = Eras.firstTermOf(era);
    PeerState self = peer(0, 3, Standing.RETURNING, new Position(1, 5));
    PeerState before = peer(1, 3, Standing.VOTING, new Position(1, 9));
    PeerState within = peer(1, 3, Standing.VOTING, new Position(first + 1, 9));

    assertThat(new VoteAdmission(self, List.of(before)).termOfNewEra(era)).isEqualTo(first);
    assertThat(Eras.of(new VoteAdmission(self, List.of(within)).termOfNewEra(era)))
        .isGreaterThan(era);
  }

  private static PeerState peer(int index, int size, Standing standing, Position last) {
    List<Seat> seats =
        IntStream.range(0, size)
            .mapToObj(i -> new Seat("voter-" + i, new Address(Address.LOOPBACK, 1 + i)))
            .toList();
    Seat seat = seats.get(index);
    var voters = new Voters(seats, List.of());
    return new PeerState(
        seat.address(),
        new UUID(0, 1),
        seat.id(),
        standing,
        last.term(),
        last,
        Sighting.NONE,
        voters,
        Map.of(),
        null);
  }
}
