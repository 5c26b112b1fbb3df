package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.probe.internal.ScriptedProbe;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bindings that give the same terms, once ALL is spelled out, are one instance. */
class SameTermsTest {
  @ParameterizedTest
  @ValueSource(strings = {"up@z", "AT LEAST 1 up@*"})
  void aTermThatAllHasAlreadyMakesNoFurtherDetection(String other) {
    assertThat(detections(other + " AND c[$k]@$a AND ALL c[1]@w-*", "w-1", "w-2", "z"))
        .map(Detection::bindings)
        .containsExactlyInAnyOrder(
            Map.of("k", "1", "a", "w-1"),
            Map.of("k", "1", "a", "z"),
            Map.of("k", "2", "a", "w-1"),
            Map.of("k", "2", "a", "w-2"),
            Map.of("k", "2", "a", "z"));
  }

  @Test
  void theOneDetectionIsTheSameWhicheverBindingComesFirst() {
    String watch = "AT LEAST 1 up@* AND c[1]@$a AND ALL c[1]@*";
    List<Detection> forwards = detections(watch, "a", "b", "z");
    List<Detection> backwards = detections(watch, "b", "a", "z");

    assertThat(forwards).map(Detection::bindings).containsExactly(Map.of("a", "a"));
    assertThat(backwards).map(Detection::bindings).containsExactly(Map.of("a", "a"));
    assertThat(backwards.get(0).instance()).isEqualTo(forwards.get(0).instance());
  }

  private static List<Detection> detections(String watch, String... names) {
    var run = new ScriptedRun(watch);
    ScriptedProbe[] all = new ScriptedProbe[names.length];
    for (int i = 0; i < all.length; i++) {
      all[i] = run.open(names[i]);
      all[i].probe().keyedFlag("c").set(1, true);
      all[i].probe().keyedFlag("c").set(2, true);
      all[i].probe().flag("up").set(names[i].equals("z"));
    }
    run.conclude(all);
    return run.detections;
  }
}
