package io.cutwatch.checker.longruns;

import static io.cutwatch.checker.longruns.Relay.TWO_HOLDERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.longruns.Relay.Shape;
import io.cutwatch.checker.match.NeedsSurvey;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Detections wait for each slice of a survey, so a costly survey must come in short slices. */
class SurveyEffortTest {
  @Test
  void aHolderThatTheOthersLastHeardLongAgoMakesNoSliceLong() {
    var relay = new Relay(new Shape(150, 50, 2, 0, 5));
    Actor peer = relay.actors.get(0);
    Actor unheard = relay.add();
    Actor listener = relay.add();
    var shipping = new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 4, 0);
    var checking = new Checking(shipping, 16 << 20, TaskRunner.INLINE);
    checking.watch(TWO_HOLDERS);
    relay.play(100);
    unheard.accept(peer.stamp());
    unheard.set("lock", "own".getBytes(UTF_8), true, null);
    unheard.set("lock", "own".getBytes(UTF_8), false, null);
    peer.accept(unheard.stamp());
    for (int tick = 0; tick < 30; tick++) {
      relay.play(100);
      unheard.accept(peer.stamp());
      listener.accept(unheard.stamp());
      checking.shipAll();
      checking.catchUp();
    }
    // So that it is the process that was heard of last, which every other must then look for.
    unheard.jump(1_000, listener);
    listener.accept(unheard.stamp());
    checking.shipAll();
    checking.catchUp();

    NeedsSurvey survey = checking.checker.survey(Long.MAX_VALUE);
    var slices = new LongSummaryStatistics();
    for (Needs needs = null; needs == null; checking.step()) {
      long before = checking.checker.effort();
      needs = survey.step();
      slices.accept(checking.checker.effort() - before);
    }
    assertThat(slices.getSum()).as("the whole survey").isGreaterThan(1_000_000);
    assertThat(slices.getMax()).isLessThan(400_000);
  }
}
