package io.cutwatch.probe.spool;

import static io.cutwatch.probe.StampKind.VECTOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealTest {
  /** A shipper takes growth short of the mark for a sign that the dead process lives. */
  @Test
  void aSealsRecordsAppearTogetherWithItsMark(@TempDir Path root) throws IOException {
    SpoolEntry entry = SpoolEntry.of(new Spool(root).run("run"), "a", 1);
    SpoolFile file = SpoolFile.create(entry, "a", VECTOR);
    ScriptedProbe peer = ScriptedProbe.open("run", "b", 2, VECTOR);
    peer.probe().flag("x").set(true);
    try (WriterLock lock = new WriterLock(entry)) {
      RecordingProbe dead = new SpoolSink(entry, file, lock, Long.MAX_VALUE).recover(() -> 0);
      dead.open("a", "host", null, 0);
      dead.accept(peer.probe().stamp());
      long atDeath = file.length();

      Set<Long> beforeTheMark = new HashSet<>();
      new SpoolSink(entry, file, lock, Long.MAX_VALUE)
          .recover(
              () -> {
                beforeTheMark.add(file.length());
                return 0;
              })
          .seal(1);

      assertThat(beforeTheMark).containsExactly(atDeath);
      assertThat(file.state()).matches(state -> state.ended() && state.peers() == 1);
    }
  }
}
