package io.cutwatch.node.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.ClusterView;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunStartsTest {
  @Test
  void aBackupFromWhenTheStoreHearsOfARunTellsItFromANamesake(@TempDir Path store) {
    var run = new ClusterView.Run("run", ClusterView.RunState.RUNNING, List.of(), 1);
    Runnable tellTheStore =
        () -> {
          try (var backup = new RunStarts(store, refusal -> {})) {
            assertThat(backup.mayBe("run", 2)).isFalse();
          }
        };
    try (var starts = new RunStarts(store, refusal -> {})) {
      starts.note(List.of(run), name -> 0, tellTheStore).join();
    }
  }
}
