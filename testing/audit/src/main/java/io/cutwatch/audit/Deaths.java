package io.cutwatch.audit;

import io.cutwatch.audit.Expectations.Gap;
import io.cutwatch.audit.Expectations.Stretch;
import io.cutwatch.oracle.Watch;
import java.util.List;
import java.util.Set;

/**
 * Scenarios in which a process dies while it owns a key, under watches that compare wall clocks.
 * Every distance is a second or so from a watch's limit, since a shipper looks ten times a second.
 */
final class Deaths {
  private static final Watch PLAIN = Watches.pair("two-owners", Watches.OWNS);
  private static final Watch ALIVE =
      PLAIN.withName("owners-alive").withLimits(null, null, true, null);
  private static final Watch CLOSE =
      PLAIN.withName("owners-close").withLimits(2_000_000L, null, false, null);
  private static final Watch LASTING =
      PLAIN.withName("owners-lasting").withLimits(null, 1_000_000L, false, null);

  private final Stage stage;

  Deaths(Stage stage) {
    this.stage = stage;
  }

  /** No answer depends on how fast the machine is, so every build plays it. */
  void crashTest() throws Exception {
    stage.watches.addAll(List.of(PLAIN, ALIVE));
    stage.begin();
    Life successor = stage.life("app-a");
    stage.life("app-e").own("killed", true);
    stage.life("app-e").own("returned", true);
    new HostFaults(stage).restart("app-e", 0);
    successor.own("killed", true);
    successor.own("returned", true);
    stage.life("app-e").own("returned", true);

    Life sleeper = stage.life("app-c");
    sleeper.own("paused", true);
    sleeper.pause();
    successor.own("paused", true);
    stage.cluster.await(
        "both true overlaps are detected",
        "detections?run=" + Stage.RUN + "&watch=" + ALIVE.name(),
        page -> page.size() >= 2);
    sleeper.kill();
  }

  void underEveryLimit() throws Exception {
    stage.watches.addAll(List.of(PLAIN, ALIVE, CLOSE, LASTING));
    stage.begin();
    dieInEveryWay("first");
    new NodeFaults(stage).withoutLeader(() -> dieInEveryWay("second"));
    new NodeFaults(stage).outage(() -> stage.pass(1));
    stage.pass(2);
  }

  /** One owner is dead and one is only paused when the keys are taken. Nobody can know which. */
  void whileShipperIsAway() throws Exception {
    stage.watches.addAll(List.of(PLAIN, ALIVE, CLOSE));
    stage.begin();
    Life dead = stage.life("app-e");
    Life sleeper = stage.life("app-f");
    dead.own("dead", true);
    sleeper.own("paused", true);
    long from = stage.act("kill the shipper");
    dead.host().shipper().kill();
    dead.kill();
    sleeper.pause();
    Time.pass(3);
    long taken = Time.micros();
    stage.life("app-a").own("dead", true);
    stage.life("app-a").own("paused", true);
    Time.pass(1);
    sleeper.kill();
    dead.host().startShipper();
    Time.pass(8);
    stage.expected.delayed.add(Stretch.of(from, stage.act("it is back"), Set.of()));
    stage.expected.hidden.add(new Stretch(taken, taken + 500_000, Set.of("app-f")));
    List<Gap> gaps =
        List.of(
            new Gap("app-e", "died unseen", true, taken),
            new Gap("app-f", "died unseen", true, taken));
    List.of(ALIVE, CLOSE).forEach(watch -> stage.expected.watchGaps.put(watch.name(), gaps));
    stage.pass(2);
  }

  /** One owner is killed, one exits, and one is paused and killed later. All start again. */
  private void dieInEveryWay(String round) throws Exception {
    Life killed = stage.life("app-e");
    Life leaver = stage.life("app-d");
    Life sleeper = stage.life("app-c");
    List<Life> owners = List.of(killed, leaver, sleeper);
    for (Life owner : owners) {
      for (String moment : List.of("soon", "late", "restarted")) {
        owner.own(key(round, owner, moment), true);
      }
    }
    stage.act("the owners die");
    sleeper.pause();
    killed.kill();
    leaver.order("exit");
    leaver.process().waitFor();
    Time.pass(0.5);
    takeOver(round, owners, "soon");
    Time.pass(2.5);
    takeOver(round, owners, "late");
    Time.pass(1.6);
    sleeper.kill();
    for (Life owner : List.of(sleeper, killed, leaver)) {
      stage.start(owner.identity(), owner.host());
    }
    takeOver(round, owners, "restarted");
    // The match with the dead must not hide this one with the living.
    stage.life("app-e").own(key(round, killed, "late"), true);
    Time.pass(2);
  }

  private void takeOver(String round, List<Life> owners, String moment) throws Exception {
    for (Life owner : owners) {
      // The sleeper's death is too close to the restarts for a certain answer under WITHIN.
      if (!moment.equals("restarted") || !owner.identity().equals("app-c")) {
        stage.life("app-a").own(key(round, owner, moment), true);
      }
    }
  }

  private static String key(String round, Life owner, String moment) {
    return round + "." + owner.identity() + "." + moment;
  }
}
