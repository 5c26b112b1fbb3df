package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrimmingInABreachTest extends ScriptedBases {
  @ParameterizedTest
  @ValueSource(strings = {"leader@$x AND leader@$y WHILE ALIVE", "leader@a AND leader@b WITHIN 1s"})
  void stampedHandoversAreTrimmed(String condition) {
    var clocks = new Clocks(10, List.of(new Clocks.Breach(0, Long.MAX_VALUE, "a host is off")));
    checker.factsChanged(
        new RunFacts(1, List.of("a", "b"), false, List.of(), List.of(), List.of(), clocks));
    add(new WatchSpec("w", condition, null));
    List<ScriptedProbe> both = List.of(openLive("a"), openLive("b"));
    for (int turn = 0; turn < 1_000; turn++) {
      ScriptedProbe leader = both.get(turn % 2);
      leader.setWall(1_000L * turn);
      blink(leader, "leader", 1);
      both.get(1 - turn % 2).probe().accept(leader.probe().stamp());
    }
    assertThat(trim().cutoffs()).hasSize(2).allMatch(at -> at.position() > 500);
  }
}
