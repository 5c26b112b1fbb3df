package io.cutwatch.wire;

import static io.cutwatch.wire.Liveness.Step.CLOSE;
import static io.cutwatch.wire.Liveness.Step.NONE;
import static io.cutwatch.wire.Liveness.Step.PULSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LivenessTest {
  private final Liveness liveness = new Liveness();

  @Test
  void onlyAnIdleLinkSendsPulses() {
    liveness.sent();

    assertThat(seconds(3, true)).containsExactly(NONE, PULSE, PULSE);
  }

  @Test
  void silenceClosesALinkAndAPulsePutsThatOff() {
    assertThat(seconds(4, true)).doesNotContain(CLOSE);
    liveness.heard();
    assertThat(seconds(5, true)).doesNotContain(CLOSE);

    assertThat(seconds(1, true)).containsExactly(CLOSE);
  }

  @Test
  void aLinkThatIsNotReadIsNotSilent() {
    assertThat(seconds(20, false)).doesNotContain(CLOSE);
    assertThat(seconds(1, true)).doesNotContain(CLOSE);
  }

  private List<Liveness.Step> seconds(int count, boolean reading) {
    return Stream.generate(() -> liveness.check(reading)).limit(count).toList();
  }
}
