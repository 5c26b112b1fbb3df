package io.cutwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WhileAliveIT {
  @Test
  void aKilledOwnerMatchesNoSuccessorButAPausedOrRestartedOneDoes(@TempDir Path directory)
      throws Exception {
    Audit.Outcome outcome =
        Audit.play(Scenario.named("while-alive"), directory, 1, "direct", false);
    assertThat(outcome.breaches()).as(outcome.figures()).isEmpty();
  }
}
