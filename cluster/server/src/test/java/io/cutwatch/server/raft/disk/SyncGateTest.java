package io.cutwatch.server.raft.disk;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutwatch.server.raft.log.Position;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncGateTest {
  @Test
  void aFailureWithNoMessageIsStillNamed(@TempDir Path root) {
    var gate = new SyncGate(root, new MemoryMark(root), Position.NONE);
    gate.fail(new ClosedChannelException());
    assertThatIOException()
        .isThrownBy(gate::throwIfFailed)
        .withMessageContaining("ClosedChannelException");
  }
}
