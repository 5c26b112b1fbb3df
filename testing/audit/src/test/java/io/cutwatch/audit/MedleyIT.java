package io.cutwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class MedleyIT {
  @Test
  void everyPromiseHoldsThroughAWipeARestartANamesakeAndAnOutage(@TempDir Path directory)
      throws Exception {
    Audit.Outcome outcome = Audit.play(Scenario.named("medley"), directory, 1, "direct", false);
    assertThat(outcome.breaches()).as(outcome.figures()).isEmpty();
  }
}
