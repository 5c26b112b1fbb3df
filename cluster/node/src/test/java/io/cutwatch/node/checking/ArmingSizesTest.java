package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArmingSizesTest {
  @ParameterizedTest
  @ValueSource(strings = {"up[$k]@$a AND up[$k]@$b", "AT LEAST 2 up@*"})
  void anEndedArmingThatChoosesProcessesCostsWhatItDoesOnceItWakes(String condition) {
    var watch = new WatchSpec("w", condition, null);
    var sizes = new WatchSizes(null);
    assertThat(ArmingSizes.of(watch, sizes, 600)).isGreaterThan(sizes.of(watch, 600));
  }
}
