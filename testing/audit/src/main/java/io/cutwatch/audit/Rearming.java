package io.cutwatch.audit;

import io.cutwatch.audit.Expectations.Stretch;
import io.cutwatch.oracle.Watch;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Two watches are re-armed again and again, while history is on its way and nodes fail. */
final class Rearming {
  private static final Watch OWNERS = Watches.pair("rearmed-owners", Watches.OWNS);
  private static final Watch LOCKS = Watches.pair("rearmed-locks", "lock");
  private static final List<String> OWNER_NAMES = List.of("app-a", "app-e");

  private final Stage stage;

  Rearming(Stage stage) {
    this.stage = stage;
  }

  void play() throws Exception {
    stage.watches.addAll(List.of(OWNERS, LOCKS));
    stage.begin();
    overlap();
    overlap();
    rearm();
    new NodeFaults(stage).withoutLeader(this::overlapAcrossRearming);
    rearm();

    Host host = stage.life("app-e").host();
    long from = stage.act("kill the shipper");
    host.shipper().kill();
    overlap();
    rearm();
    overlap();
    rearm();
    new NodeFaults(stage).outage(host::startShipper);
    stage.expected.delayed.add(Stretch.of(from, stage.act("all are back"), Set.of()));
    overlap();
    rearm();
    stage.pass(2);
  }

  private void overlap() throws Exception {
    own(true);
    own(false);
  }

  /** It is due once for each arming. */
  private void overlapAcrossRearming() throws Exception {
    own(true);
    rearm();
    own(false);
  }

  private void own(boolean value) throws Exception {
    for (String name : OWNER_NAMES) {
      stage.life(name).own(Watches.CLAIMED, value);
    }
    Time.pass(0.2);
  }

  /**
   * A diary's time is a little before the probe's. So the application is paused meanwhile, and no
   * event is on one side of the moment by one and on the other side by the other.
   */
  private void rearm() throws Exception {
    List<Life> lives = Stage.NAMES.stream().map(stage::life).toList();
    stage.act("re-arm");
    for (Life life : lives) {
      life.pause();
    }
    for (Watch watch : List.of(OWNERS, LOCKS)) {
      long asked = Time.micros();
      stage.cluster.change("rearm?watch=" + watch.name(), Map.of());
      long since =
          stage
              .cluster
              .ask("watches?run=" + Stage.RUN)
              .valueStream()
              .filter(each -> each.path("name").asText().equals(watch.name()))
              .findAny()
              .orElseThrow()
              .path("since_micros")
              .asLong();
      boolean now = asked <= since && since <= Time.micros();
      stage.findings.require(now, Findings.Promise.NO_STALE_ANSWER, "re-armed at", since, asked);
      stage.watches.add(watch.withLimits(null, null, false, since));
    }
    for (Life life : lives) {
      life.resume();
    }
    stage.pass(1);
  }
}
