package io.cutwatch.server.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.cutwatch.server.raft.log.Position;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncGateTest {
  /** An election stores its term with no lock, so its write can land after that of a later vote. */
  @Test
  void aVoteThatWasGivenOutlastsAnEarlierTermsLateWrite(@TempDir Path root) throws IOException {
    new Ballot(8, "other").write(root);
    new SyncGate(root, new MemoryMark(root), Position.NONE).requireTerm(8, true);

    new Ballot(7, "self").write(root);

    assertThat(Ballot.read(root)).contains(new Ballot(8, "other"));
  }

  /** Ratis interrupts its threads at each change of role. */
  @Test
  void anInterruptIsNoFailureOfTheDisk(@TempDir Path root) throws IOException {
    new Ballot(8, "self").write(root);
    var gate = new SyncGate(root, new MemoryMark(root), Position.NONE);

    Thread.currentThread().interrupt();
    try {
      assertThatNoException().isThrownBy(() -> gate.requireCommitted(8, 1));
    } finally {
      assertThat(Thread.interrupted()).as("the interrupt is kept").isTrue();
    }

    assertThatNoException().isThrownBy(gate::throwIfFailed);
  }

  @Test
  void aFailureWithNoMessageIsStillNamed(@TempDir Path root) {
    var gate = new SyncGate(root, new MemoryMark(root), Position.NONE);
    gate.fail(new ClosedChannelException());
    assertThatIOException()
        .isThrownBy(gate::throwIfFailed)
        .withMessageContaining("ClosedChannelException");
  }
}
