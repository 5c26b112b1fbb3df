package io.cutwatch.benchmarks.forms;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * For a correct program, a change costs about the same at ten times the processes, keys or age. A
 * search among more processes is longer, and a look at each of 600 would count at least 6,000.
 */
class EveryFormEffortTest {
  private static final Size SMALL = Size.SMALL.withKeys(100).withRate(1_000).withChatter(50);
  private static final int MILLIS = 600;
  private static final int LONGER_SEARCHES = 400;
  private static final int COLD_KEYS = 50;

  /** The manual says that these cost more among more processes. */
  private static final Map<String, Double> GROWTH = Map.of("deadlock", 3.0, "outage", 8.0);

  static Stream<String> forms() {
    return Forms.ALL.stream().map(Form::name);
  }

  @ParameterizedTest
  @MethodSource("forms")
  void aChangeCostsLittleMoreAtTenTimesTheSize(String name) {
    Form form = Form.named(name);
    double small = effort(form, Shape.SMALL);

    assertThat(effort(form, Shape.PROCESSES))
        .isLessThan(GROWTH.getOrDefault(name, 1.5) * small + LONGER_SEARCHES);
    assertThat(effort(form, Shape.KEYS)).isLessThan(1.5 * small + COLD_KEYS);
    assertThat(effort(form, Shape.AGE)).isLessThan(1.5 * small + COLD_KEYS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"three-down", "some-backed-up", "one-copy", "one-copy-for", "quorum"})
  void restartsCostACountLittle(String name) {
    Form form = Form.named(name);

    assertThat(effort(form, Shape.RESTARTS)).isLessThan(1.5 * effort(form, Shape.PROCESSES));
  }

  /** The last process hears nothing, so each turn of the others overlaps the one that it takes. */
  @Test
  void aBacklogBehindAWaitingMatchCostsNoMoreAmongTenTimesTheProcesses() {
    assertThat(effortBehindAMatch(300)).isLessThan(1.2 * effortBehindAMatch(30));
  }

  private static double effortBehindAMatch(int processes) {
    var service = new Service(SMALL.withProcesses(processes).withChatter(0));
    Locks.leaders(service, 2);
    service.after(3_000, () -> service.apps.get(processes - 1).set("leader", true));
    var play = new Play(service, "AT LEAST 2 leader@*");
    double effort = play.next(3_200, 3_200).effort();
    assertThat(play.detections).hasSize(1);
    return effort;
  }

  private static double effort(Form form, Shape shape) {
    Play play = form.start(shape.of(SMALL));
    double effort = shape.measure(play, MILLIS).effort();
    assertThat(play.finish()).as("it ends with no gap").isTrue();
    assertThat(play.detections).isEmpty();
    return effort;
  }
}
