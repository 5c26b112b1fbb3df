package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that has heard nothing takes a permit, after more keys than a search keeps in heap. */
@Tag("slow")
class SilentHolderTest {
  private static final int TURNS = 100_000;
  private static final long MEMORY_BYTES = 64 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theKeysAreSearchedInTurns(boolean overlap) {
    var run = watchingFor(3);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    for (int turn = 0; turn < TURNS; turn++) {
      ScriptedProbe holder = turn % 2 == 0 ? a : b;
      hold(holder, turn, true);
      if (overlap && turn == 1_000) {
        send(a, b);
      }
      hold(holder, turn, false);
      if (!overlap || turn != 1_000) {
        send(holder, holder == a ? b : a);
      }
    }

    letSilentOnesHold(run, 1, a, b);

    assertThat(keysFound(run))
        .isEqualTo(overlap ? List.of(Set.of("1000", "1001", "-1")) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soTheyAreForTwoSilentOnesAndBesideAKeyThatIsHeldThroughout(boolean overlap) {
    var run = watchingFor(4);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    hold(a, TURNS, true);
    passOnePermit(a, b, overlap ? 1 : 0);
    hold(a, TURNS, false);

    letSilentOnesHold(run, 2, a, b);

    assertThat(run.detections).hasSize(overlap ? 1 : 0);
  }

  @Test
  void aKeyThatIsHeldThroughoutDoesNotMakeTheSearchQuadratic() {
    var run = watchingFor(4);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    ScriptedProbe c = run.open("c");
    hold(c, -5, true);
    hold(c, -5, false);
    send(c, a);
    hold(a, TURNS, true);
    passOnePermit(a, b, TURNS / 2);
    hold(a, TURNS, false);

    letSilentOnesHold(run, 1, a, b, c);

    assertThat(run.detections).isEmpty();
  }

  @Test
  void aCorrectSemaphoreOfManyPermitsTakesNoExponentialSearch() {
    int shared = 12;
    var run = watchingFor(shared + 2);
    ScriptedProbe server = run.open("server");
    ScriptedProbe[] all = new ScriptedProbe[shared + 3];
    for (int i = 0; i < shared + 2; i++) {
      all[i] = run.open("p" + i);
    }
    all[shared + 2] = server;
    for (int turn = 0; turn < 70_000 + shared; turn++) {
      if (turn >= shared) {
        hold(all[(turn - shared) % (shared + 2)], turn - shared, false);
        send(all[(turn - shared) % (shared + 2)], server);
      }
      if (turn < 70_000) {
        send(server, all[turn % (shared + 2)]);
        hold(all[turn % (shared + 2)], turn, true);
      }
    }

    letSilentOnesHold(run, 1, all);

    assertThat(run.detections).isEmpty();
  }

  /** In the first so many of b's turns it holds the permit. In the others it only passes it on. */
  private static void passOnePermit(ScriptedProbe a, ScriptedProbe b, int turnsOfB) {
    for (int turn = 0; turn < TURNS; turn++) {
      ScriptedProbe holder = turn % 2 == 1 && turn / 2 < turnsOfB ? b : a;
      ScriptedProbe other = holder == a ? b : a;
      send(other, holder);
      hold(holder, turn, true);
      hold(holder, turn, false);
      send(holder, other);
    }
  }

  private static void letSilentOnesHold(ScriptedRun run, int count, ScriptedProbe... others) {
    run.ship(others);
    run.settle();
    ScriptedProbe[] all = Arrays.copyOf(others, others.length + count);
    for (int i = 0; i < count; i++) {
      all[others.length + i] = run.open("silent" + i);
      hold(all[others.length + i], -1 - i, true);
    }
    run.finish(List.of(), all);
    run.ship(all);

    long start = run.checker.effort();
    for (long before = start; run.checker.step(0); before = run.checker.effort()) {
      assertThat(run.checker.effort() - before).as("the effort of a step").isLessThan(7L * TURNS);
      assertThat(before - start).as("the effort of all").isLessThan(30_000L * TURNS);
    }
    run.settle();
    assertThat(run.conclusions).singleElement().matches(end -> end.gaps().isEmpty());
  }

  private static List<Set<String>> keysFound(ScriptedRun run) {
    return run.detections.stream()
        .map(found -> found.bindings())
        .map(bound -> Set.of(bound.get("k0"), bound.get("k1"), bound.get("k2")))
        .toList();
  }

  private static ScriptedRun watchingFor(int holders) {
    return new ScriptedRun(
        MEMORY_BYTES,
        IntStream.range(0, holders)
            .mapToObj(i -> "permit[$k" + i + "]@$p" + i)
            .collect(joining(" AND ")));
  }

  private static void hold(ScriptedProbe holder, int key, boolean held) {
    holder.probe().keyedFlag("permit").set(key, held);
  }
}
