package io.cutwatch.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Status;
import io.cutwatch.model.Gap;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignsOfLifeTest {
  private static final Gap LATE = new Gap("a", "not all here", false, "00000000000a", null, null);
  private static final long PATIENCE = SignsOfLife.PATIENCE.toNanos();

  private final SignsOfLife signs = new SignsOfLife();

  @Test
  void aBacklogWithNoSightingLivesForAsLongAsItGrows() {
    assertThat(lives(100, null, 0)).isTrue();
    assertThat(lives(200, null, PATIENCE)).isTrue();
    assertThat(lives(200, null, 2 * PATIENCE - 1)).isTrue();
    assertThat(lives(200, null, 2 * PATIENCE)).isFalse();
  }

  @Test
  void anIdleProcessLivesForAsLongAsItIsSighted() {
    assertThat(lives(100, 50L, 0)).isTrue();
    assertThat(lives(100, 50L, PATIENCE)).isTrue();
    assertThat(lives(100, SignsOfLife.PATIENCE.toMillis(), 2 * PATIENCE)).isFalse();
  }

  private boolean lives(long bytes, Long lagMillis, long nowNanos) {
    var process = new Status.Process("a", LATE.history(), 0, bytes, lagMillis);
    return signs.firstLiving(List.of(LATE), List.of(process), nowNanos).isPresent();
  }
}
