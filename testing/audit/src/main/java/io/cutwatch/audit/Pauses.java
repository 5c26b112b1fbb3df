package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.DISK_FREED;
import static io.cutwatch.audit.Findings.Promise.RETENTION_KEPT;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.audit.Expectations.Gap;
import io.cutwatch.audit.Expectations.Stretch;
import java.util.List;
import java.util.Set;

/** Scenarios in which a process that has heard nothing for long matches an old interval. */
final class Pauses {
  private static final int PAUSE_SECONDS = 75;

  /** Over two retentions, and under the 10 s for which trimming waits. */
  private static final int UNDECLARED_SECONDS = 7;

  private static final String CLAIM_SAFE = "claim safe " + Watches.CLAIMED;

  private static final int QUIET_PER_MILLISECOND = 4;

  /** A checker cannot read the whole pause again between two bases. */
  private static final int LOUD_PER_MILLISECOND = 1200;

  /** The least that it writes. */
  private static final long LOUD_BYTES = 64L << 20;

  private final Stage stage;

  Pauses(Stage stage) {
    this.stage = stage;
  }

  /** Nothing is excused. */
  void pauseLong() throws Exception {
    whilePaused(paused -> paused.pass(PAUSE_SECONDS));
  }

  /**
   * The loud din follows the pause causally, so none of it can be trimmed until that ends. The
   * quiet one follows nothing, so there is always a little that can.
   */
  void holdTrimmingBack() throws Exception {
    whilePaused(
        paused -> {
          Process quiet = Din.start(paused, "quiet", QUIET_PER_MILLISECOND, "");
          Process loud =
              Din.start(paused, "loud", LOUD_PER_MILLISECOND, paused.life("app-b").stamp());
          paused.pass(PAUSE_SECONDS);
          requireHold();
          Din.stop(loud);
          Din.stop(quiet);
        });
    stage.awaitTrim();
    stage.pass(10);
    requireFreedDisks();
  }

  /** The stranger's match is with trimmed history, so its watch must not end never-held. */
  void meetStranger() throws Exception {
    stage.begin();
    stage.life("app-b").order(CLAIM_SAFE);
    stage.pass(1);
    stage.awaitTrim();
    long from = stage.act("a stranger comes");
    claimAlone("stranger", 0);
    stage.expected.hidden.add(Stretch.of(from, Long.MAX_VALUE, Set.of("stranger")));
    for (String watch : List.of("double-lock", "double-safe")) {
      stage.expected.watchGaps.put(
          watch, List.of(new Gap("stranger", "before it had heard", true, 0)));
    }
  }

  /**
   * Only the newcomer's absence has held trimming back, so bases are due while it has a history but
   * no flags. Its match is with an interval from before it opened, and nothing is excused.
   */
  void declareLate() throws Exception {
    stage.roster.add("newcomer");
    stage.beginUntrimmed();
    stage.life("app-b").order(CLAIM_SAFE);
    stage.pass(1);
    stage.act("the newcomer opens its probe");
    claimAlone("newcomer", UNDECLARED_SECONDS);
  }

  /** A new process takes the claimed key without having heard from any other, and then ends. */
  private void claimAlone(String name, int idleSeconds) throws Exception {
    Life loner = stage.start(name, stage.hosts.get(1), List.of(), idleSeconds);
    loner.order(CLAIM_SAFE);
    stage.pass(3);
    loner.order("exit");
    loner.process().waitFor();
  }

  /** The sleeper's first act on waking matches an interval from the start of its pause. */
  private void whilePaused(Scenario.Script meanwhile) throws Exception {
    stage.begin();
    String claim = "claim lock " + Watches.CLAIMED;
    Life sleeper = stage.life("app-a");
    stage.act("pause app-a");
    sleeper.pause();
    stage.pass(1);
    stage.life("app-b").order(claim);
    meanwhile.play(stage);
    stage.act("resume app-a");
    sleeper.order(claim);
    sleeper.resume();
    stage.pass(5);
  }

  private void requireHold() throws Exception {
    JsonNode retention = stage.cluster.status().at("/runs/0/retention");
    stage.findings.require(
        retention.path("holds").toString().contains("app-a"),
        RETENTION_KEPT,
        "status does not name the pause",
        retention);
  }

  /** The loud din wrote nearly all of the history, and all of that is due to be gone. */
  private void requireFreedDisks() throws Exception {
    long trimmed = stage.cluster.status().at("/runs/0/retention/trimmed_bytes").asLong();
    stage.findings.require(trimmed >= LOUD_BYTES, DISK_FREED, "trimmed only", trimmed);
    for (Server node : stage.cluster.members()) {
      long taken = Disks.bytesTaken(Disks.files(node, Disks.HISTORIES));
      stage.findings.require(taken < trimmed / 10, DISK_FREED, node.directory(), taken, trimmed);
    }
  }
}
