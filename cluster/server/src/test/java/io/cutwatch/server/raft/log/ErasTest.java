package io.cutwatch.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutwatch.ledger.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasTest {
  private static final long RESTORED = Eras.termBeyond(0);

  @TempDir Path root;

  /** A leader's snapshot comes to a voter with no question about what that has applied. */
  @Test
  void aReplicaTakesOnlyASnapshotThatGoesOnFromIt() throws IOException {
    Path snapshot = root.resolve("snapshot");
    try (var submitter =
            new Submitter(
                (request, entry) -> {
                  throw new IOException();
                },
                () -> {});
        var leader = replica("leader", submitter, List.of(1L, 2L, RESTORED, RESTORED));
        var behind = replica("behind", submitter, List.of(1L, 2L));
        var parted = replica("parted", submitter, List.of(1L, 2L, 2L))) {
      assertThat(leader.save(3, snapshot)).isTrue();

      behind.restore(3, snapshot);

      assertThat(behind.eraAt(2)).isEqualTo(Eras.of(RESTORED));
      assertThatIOException().isThrownBy(() -> parted.restore(3, snapshot));
      assertThat(parted.applied()).isEqualTo(2);
    }
  }

  @Test
  void aSightingThatAReleaseStoredIsStillEvidence() {
    Sighting seen = Codec.decode(Codec.encode(7L), Sighting.class);

    assertThat(seen.isBeyond(new Position(3, 6))).isTrue();
    assertThat(seen.isBeyond(new Position(3, 7))).isFalse();
    assertThat(seen.isBeyond(new Position(RESTORED, 6))).isFalse();
  }

  private Replica replica(String name, Submitter submitter, List<Long> terms) {
    var replica = new Replica(root.resolve(name), submitter);
    terms.forEach(term -> replica.apply(new Position(term, replica.applied() + 1), new byte[0]));
    return replica;
  }
}
