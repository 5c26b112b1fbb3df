package io.cutwatch.node.snapshots;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.CheckedFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkspaceTest {
  @Test
  void theManifestOfAnEarlierReleaseIsNoDamage(@TempDir Path directory) throws IOException {
    CheckedFile.write(directory.resolve("snapshot"), new byte[] {0, 0, 0, 3, 1, 2, 3});

    assertThat(new Workspace(directory).load()).isNull();
  }
}
