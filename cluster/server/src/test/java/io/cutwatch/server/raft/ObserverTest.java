package io.cutwatch.server.raft;

import static io.cutwatch.server.raft.ObserverTest.Outcome.ANSWER;
import static io.cutwatch.server.raft.ObserverTest.Outcome.NO_LEADER;
import static io.cutwatch.server.raft.ObserverTest.Outcome.SILENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.server.raft.admission.Divergence;
import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.admission.Observer;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.server.raft.admission.StrayNote;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.server.raft.log.Submitter;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How long an observer waits for a voter, which is how long a paused one holds it up. */
@Timeout(60)
class ObserverTest {
  private static final Address SELF = Address.parse("127.0.0.1:10000");
  private static final List<Address> VOTERS = Address.parseList("127.0.0.1:10003,127.0.0.1:10006");

  @TempDir Path directory;

  enum Outcome {
    ANSWER,
    NO_LEADER,
    SILENCE
  }

  @Test
  void aTimeWithNoLeaderMakesItWaitNoLonger() {
    assertThat(millisWaitedFor(NO_LEADER, NO_LEADER, NO_LEADER, NO_LEADER, ANSWER, NO_LEADER))
        .containsOnly(450L);
  }

  @Test
  void itWaitsLongerForASlowLinkButOnlyUntilAnAnswerComes() {
    List<Long> waits = millisWaitedFor(SILENCE, SILENCE, ANSWER, NO_LEADER);
    assertThat(waits.get(2)).isGreaterThan(450);
    assertThat(waits.subList(3, 5)).containsOnly(450L);
  }

  /** One for each request with such an outcome, and one for the next. */
  private List<Long> millisWaitedFor(Outcome... outcomes) {
    var voters = new ScriptedVoters(List.of(outcomes));
    try (var submitter = new Submitter((id, entry) -> new CompletableFuture<>(), () -> {});
        var replica = new Replica(directory.resolve("scratch"), submitter);
        var unused = new Rpc(null, address -> address)) {
      new Observer(
              replica,
              new Divergence(replica, () -> {}, new StrayNote(SELF, unused)),
              new KnownPeers(new RaftLedgerConfig(SELF, directory, false, VOTERS, null), unused),
              voters,
              directory.resolve("download"),
              () -> false,
              () -> {},
              voters.stop)
          .run();
    }
    return voters.waits;
  }

  private static final class ScriptedVoters implements Observer.Caller {
    final StopSignal stop = new StopSignal();
    final List<Long> waits = new ArrayList<>();
    private final UUID group = new UUID(1, 1);
    private final List<Outcome> outcomes;

    ScriptedVoters(List<Outcome> outcomes) {
      this.outcomes = outcomes;
    }

    @Override
    public <T> T await(Address node, Request request, Class<T> answer, Duration silence)
        throws IOException {
      waits.add(silence.toMillis());
      if (waits.size() > outcomes.size()) {
        stop.raise();
        throw new IOException("the script has ended");
      }
      return switch (outcomes.get(waits.size() - 1)) {
        case ANSWER ->
            answer.cast(new Request.Fetched(group, Voters.NONE, node, List.of(), null, false));
        case NO_LEADER -> throw new IOException("no leader is known");
        case SILENCE -> throw new SocketTimeoutException();
      };
    }
  }
}
