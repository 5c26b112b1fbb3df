package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.probe.scripted.ScriptedProbe;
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

  @ParameterizedTest
  @ValueSource(strings = {"up@z", "AT LEAST 1 up@*"})
  void bindingsThatSwapANamedTermForAVariablesMakeOneDetection(String other) {
    assertThat(detections("c[$x]@a AND c[$y]@$p AND $x != $y AND " + other, "a", "z"))
        .map(Detection::bindings)
        .containsExactlyInAnyOrder(
            Map.of("x", "1", "y", "2", "p", "a"),
            Map.of("x", "1", "y", "2", "p", "z"),
            Map.of("x", "2", "y", "1", "p", "z"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c[$x]@a AND ALL c[$y]@* AND ALL c[$z]@*",
        "c[$x]@a AND c[$y]@$p AND c[$z]@a",
        "c[$x]@a AND c[1]@$p AND c[2]@$p",
        "ALL c[$x]@* AND c[$y]@$p AND c[$z]@b AND c[$x]@$q"
      })
  void aCountThatAlwaysHoldsChangesNoBinding(String watch) {
    assertThat(detections(watch + " AND AT LEAST 1 up@*", "a", "b", "z"))
        .map(Detection::bindings)
        .containsExactlyInAnyOrderElementsOf(
            detections(watch + " AND up@z", "a", "b", "z").stream()
                .map(Detection::bindings)
                .toList());
  }

  @Test
  void withANamesakeTheSwappedBindingsAskForDifferentProcesses() {
    assertThat(
            detections(
                "c[$x]@a AND c[$y]@$p AND $x != $y AND $p IN a* AND AT LEAST 1 up@*",
                "a",
                "a",
                "z"))
        .map(found -> found.bindings().get("x"))
        .containsExactlyInAnyOrder("1", "1", "2", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutHasTwoNamesakesOnlyIfAVariableIsBoundToOne(boolean secondArrivesFirst) {
    var run = new ScriptedRun("AT LEAST 1 y@* AND x@$s AND ALL x@r*");
    ScriptedProbe first = run.open("r2");
    ScriptedProbe second = run.open("r2");
    ScriptedProbe alone = run.open("r1");
    ScriptedProbe other = run.open("c");
    List.of(first, second, alone).forEach(each -> each.probe().flag("x").set(true));
    other.probe().flag("y").set(true);
    run.ship(secondArrivesFirst ? second : first);
    run.settle();

    run.conclude(first, second, alone, other);

    assertThat(run.detections)
        .filteredOn(found -> found.bindings().get("s").equals("r1"))
        .map(found -> found.cut().size())
        .containsExactly(3);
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
