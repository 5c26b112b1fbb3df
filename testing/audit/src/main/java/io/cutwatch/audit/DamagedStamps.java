package io.cutwatch.audit;

import io.cutwatch.audit.Expectations.Stretch;
import java.util.Set;

/**
 * Bursts in which a process can read no stamp, while it goes on taking tokens. Each of those
 * handoffs then looks like an overlap. Only the matches around a burst are excused.
 */
final class DamagedStamps {
  static final long BURST_MICROS = 300_000;

  /** By then every process has heard of the burst's end. */
  private static final long SPREAD_MICROS = 500_000;

  private final Stage stage;

  DamagedStamps(Stage stage) {
    this.stage = stage;
  }

  /** The nodes forget the damage in an outage, and must find it again. */
  void play() throws Exception {
    stage.begin();
    garble("app-a");
    new NodeFaults(stage).withoutLeader(() -> garble("app-e"));
    new HostFaults(stage).restart("app-e", 0);
    garble("app-c");
    if (stage.shape.isTrimmed()) {
      stage.awaitTrim();
    }
    new NodeFaults(stage).outage(() -> garble("app-a"));
    stage.pass(2);
  }

  void garble(String process) throws Exception {
    long from = stage.act("garble the stamps that reach " + process);
    stage.life(process).garble(BURST_MICROS);
    stage.expected.hidden.add(Stretch.of(from, from + BURST_MICROS + SPREAD_MICROS, Set.of()));
    stage.expected.doubters.add(process);
    stage.pass(2);
  }
}
