package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Projects;
import io.cutwatch.wire.Bearer;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Role;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shipper has an issued credential, which may be revoked while its store is cut off. */
class GateTest {
  private static final Message PAGES =
      new Message.Pages(List.of(new Stretch(new StreamId("run", 0, 1), 0, 0, List.of())));

  private final Gate gate = new Gate();
  private final List<Message> taken = new ArrayList<>();
  private final Link.Handler shipper = gate.guard(new IssuedLink(), new Taker());

  @BeforeEach
  void startARun() {
    var run = new ClusterView.Run("run", ClusterView.RunState.RUNNING, List.of());
    gate.viewChanged(new ClusterView("cluster", 1, List.of(), List.of(run)));
  }

  @Test
  void aStoreThatHearsOfRevocationsTakesItsHistory() {
    assertThat(takenAfter(2_000)).containsExactly(PAGES);
  }

  @Test
  void oneThatHasLongBeenCutOffDoesNot() {
    gate.trustRevokedWhile(() -> false);

    assertThat(takenAfter(2_000)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A store outwaits an election, so that a change of leader does not pause shipping",
      withExceptions = AssertionError.class)
  void norDoesOneThatWasCutOffASecondAgo() {
    gate.trustRevokedWhile(() -> false);

    assertThat(takenAfter(1_000)).isEmpty();
  }

  private List<Message> takenAfter(int millis) {
    for (int reviews = millis / Gate.REVIEW_MILLIS; reviews > 0; reviews--) {
      gate.review();
    }
    shipper.received(PAGES);
    return taken;
  }

  private final class Taker implements Link.Handler {
    @Override
    public void received(Message message) {
      taken.add(message);
    }

    @Override
    public void closed() {}
  }

  private static final class IssuedLink implements Link {
    @Override
    public Bearer bearer() {
      return new Bearer("0000000000000001", "hosts", Role.SHIP, Projects.NONE, Instant.MAX);
    }

    @Override
    public void send(Message message) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }
}
