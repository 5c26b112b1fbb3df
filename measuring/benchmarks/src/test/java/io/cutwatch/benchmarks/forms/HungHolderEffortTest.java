package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One process hangs with every lock, so that nearly each turn of another is a detection. */
class HungHolderEffortTest {
  private static final double MARGIN = 1.2;
  private static final Size BUSY = Size.SMALL.withProcesses(300).withChatter(500);

  @Test
  void aTurnCostsNoMoreAmongTenTimesTheClients() {
    assertThat(effort(start(2_000, 1_000))).isLessThan(MARGIN * effort(start(200, 1_000)));
  }

  @Test
  void aTurnCostsNoMoreAmongTenTimesTheLocks() {
    assertThat(effort(start(600, 1_000))).isLessThan(MARGIN * effort(start(600, 100)));
  }

  @Test
  void aTurnCostsNoMoreAtTenTimesTheAge() {
    Play play = start(600, 100);
    double young = effort(play);
    play.next(4_000);

    assertThat(effort(play)).isLessThan(MARGIN * young);
    assertThat(play.detections).hasSizeGreaterThan(8_000);
  }

  @Test
  void aProofCostsNoMoreWhenItsFirstHolderBeganTenTimesAsLongAgo() {
    assertThat(lateRivals(1_000)).isLessThan(1.05 * lateRivals(100));
  }

  private static double lateRivals(int afterMillis) {
    var service = new Service(BUSY);
    service.repeat(10_000, () -> service.anyOf(service.apps).use("busy", 0, NOTHING));
    service.repeat(
        () -> {
          long key = service.newKey();
          Node first = service.anyOf(service.apps);
          Node rival = service.anyBut(List.of(first), service.apps);
          first.set("lock", key, true);
          service.after(afterMillis, () -> rival.use("lock", key, NOTHING));
        });
    return effortOfADetection(new Play(service, Form.named("lock").watch()), 1_500);
  }

  @Test
  void whatTheHungHolderHadHeardOfAProcessIsNotSoughtForEachLock() {
    assertThat(withNews(true)).isLessThan(MARGIN * withNews(false));
  }

  private static double withNews(boolean hearsOfAll) {
    var service = new Service(BUSY.withKeys(1_000));
    Node hung = service.start("hung");
    Runnable hang = () -> IntStream.range(0, 1_000).forEach(key -> hung.set("lock", key, true));
    service.repeat(10_000, () -> service.anyOf(service.apps).use("busy", 0, NOTHING));
    service.after(200, hearsOfAll ? () -> service.apps.get(0).send(hung, hang) : hang);
    service.after(300, () -> Locks.served(service));
    return effortOfADetection(new Play(service, Form.named("lock").watch()), 1_500);
  }

  private static double effortOfADetection(Play play, int fromMillis) {
    play.next(fromMillis);
    play.detections.clear();
    long before = play.checker.effort();
    play.next(500);
    return (double) (play.checker.effort() - before) / play.detections.size();
  }

  private static double effort(Play play) {
    return play.next(500).effort();
  }

  private static Play start(int processes, int locks) {
    return new Form("hung", Form.named("lock").watch() + " WHILE ALIVE", Locks::hung)
        .start(Size.SMALL.withProcesses(processes).withKeys(locks).withChatter(60_000 / processes));
  }
}
