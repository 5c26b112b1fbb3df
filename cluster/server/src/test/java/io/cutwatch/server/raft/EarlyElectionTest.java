package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Request.Checked;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Submitter;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.raft.voting.EarlyElection;
import io.cutwatch.server.raft.voting.PingTimes;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EarlyElectionTest {
  private static final Voters THREE = voters("leader", "a", "b");
  private static final Voters FIVE = voters("leader", "a", "b", "c", "d");

  @Test
  void nobodyStandsUnlessAQuorumAndTheAskerFindTheLeaderSilent() {
    assertThat(choose(THREE, silent("a", 1), heard("b"))).isEmpty();
    assertThat(choose(FIVE, silent("a", 1), silent("b", 1), heard("c"), heard("d"))).isEmpty();
    assertThat(choose(FIVE, heard("a"), silent("b", 1), silent("c", 1), silent("d", 1))).isEmpty();
  }

  @Test
  void theBestLogStandsWhoeverAsks() {
    assertThat(choose(THREE, silent("a", 2), silent("b", 1))).contains("a");
    assertThat(choose(THREE, silent("b", 1), silent("a", 2))).contains("a");
    assertThat(choose(THREE, silent("a", 1), silent("b", 1))).contains("b");
    assertThat(choose(THREE, silent("b", 1), silent("a", 1))).contains("b");
    assertThat(choose(FIVE, silent("a", 1), silent("b", 3), heard("c"), silent("d", 2)))
        .contains("b");
  }

  @Test
  void theLeaderIsCheckedForAsLongAsAnEntryIsLate() throws InterruptedException {
    var checks = new Semaphore(0);
    try (var submitter = new Submitter((id, entry) -> new CompletableFuture<>(), checks::release)) {
      Request.Append barrier = Barriers.newBarrier();
      var outcome = submitter.submit(barrier.request(), barrier.entry());
      checks.acquire(3);
      assertThat(outcome).isNotDone();
    }
  }

  @Test
  void slowAnswersLengthenTheWaitForAWhileButAPauseDoesNot() {
    long usual = Duration.ofMillis(10).toNanos();
    var pings = new PingTimes();
    pings.answered(usual / 10, 0);
    pings.answered(PingTimes.LONGEST_NANOS + 1, 0);
    assertThat(pings.patienceNanos(0)).isEqualTo(usual / 5);
    pings.answered(8 * usual, 0);
    pings.answered(usual, 0);
    assertThat(pings.patienceNanos(0)).isEqualTo(16 * usual);
    assertThat(pings.patienceNanos(PingTimes.HALF_LIFE_NANOS)).isEqualTo(8 * usual);
    assertThat(pings.patienceNanos(4 * PingTimes.HALF_LIFE_NANOS)).isEqualTo(usual);
  }

  private static Optional<String> choose(Voters voters, Checked own, Checked... others) {
    return EarlyElection.choose(voters, own, List.of(others)).map(Checked::follower);
  }

  private static Checked silent(String id, long index) {
    return new Checked(id, true, new Position(1, index));
  }

  private static Checked heard(String id) {
    return new Checked(id, false, new Position(1, 9));
  }

  private static Voters voters(String... ids) {
    return new Voters(
        Stream.of(ids).map(id -> new Seat(id, new Address(id, 1))).toList(), List.of());
  }
}
