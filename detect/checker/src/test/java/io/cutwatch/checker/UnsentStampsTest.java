package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A signal that its sender knows to have no stamp is a gap only where a match depends on it. */
@ParameterizedClass
@MethodSource("watches")
class UnsentStampsTest {
  private static final long SECOND = 1_000_000;

  @Parameter private String watch;

  private ScriptedRun run;
  private ScriptedProbe a;
  private ScriptedProbe b;
  private long now = SECOND;

  static Stream<String> watches() {
    return Stream.of(
        "lock[k]@a AND lock[k]@b",
        "lock[$k]@$x AND lock[$k]@$y",
        "lock[$k]@$x AND lock[$k]@$y WHILE ALIVE",
        "AT LEAST 2 lock[$k]@*",
        "AT LEAST 2 HOLDS lock[$k]@* WHILE ALIVE");
  }

  @BeforeEach
  void open() {
    run = new ScriptedRun(watch);
    a = run.openLive("a");
    b = run.openLive("b");
  }

  @Test
  void aLaterStartIsAGap() {
    takeTurn(a);
    at(a).sendLost();
    takeTurn(b);

    assertOnlyTheSendersGap();
  }

  @Test
  void aStartAfterAStampThatFoundNoFreeByteIsAGap() {
    for (int turn = 0; turn < 2; turn++) {
      takeTurn(a);
      at(a).stamp(ByteBuffer.allocate(0));
    }
    at(b).accept(ByteBuffer.allocate(0));
    takeTurn(b);

    assertThat(gapsAtTheEnd()).anyMatch(Gap::hasADoubt);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void anEarlierStartMatches() {
    takeTurn(a);
    takeTurn(b);
    at(a).sendLost();

    assertOneMatch();
  }

  @Test
  void anIntervalThatEndsAfterTheSignalMatches() {
    Hold hold = take(a);
    at(a).announceSendLost().run();
    at(a);
    hold.close();
    takeTurn(b);

    assertOneMatch();
  }

  @Test
  void anOrderThatStampsShowIsNoGap() {
    takeTurn(a);
    at(a).sendLost();
    send(a, b);
    takeTurn(b);

    assertThat(gapsAtTheEnd()).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @Test
  void aStartAfterTheSignalOfARelayIsAGap() {
    ScriptedProbe relay = run.openLive("relay");
    takeTurn(a);
    send(a, relay);
    at(relay).sendLost();
    takeTurn(b);

    assertOnlyTheRelaysGap(relay);
  }

  @Test
  void aMatchWaitsForAnEndThatARelayMayHaveHeardOf() {
    ScriptedProbe relay = run.openLive("relay");
    Hold hold = take(a);
    run.sight(now, a);
    at(a);
    hold.close();
    send(a, relay);
    at(relay).sendLost();
    takeTurn(b);
    for (int tries = 0; tries < 20; tries++) {
      run.sight(++now, relay, b);
    }

    assertOnlyTheRelaysGap(relay);
  }

  @Test
  void aMatchWaitsForAnEndThatARelayMayHaveHeardOfFromALateProcess() {
    ScriptedProbe late = run.openLive("late");
    ScriptedProbe relay = run.openLive("relay");
    Hold hold = take(a);
    run.sight(now, a);
    at(a);
    hold.close();
    send(a, late);
    send(late, relay);
    at(relay).sendLost();
    takeTurn(b);
    for (int tries = 0; tries < 20; tries++) {
      run.sight(++now, relay, b);
    }

    assertOnlyTheRelaysGap(relay, late);
  }

  @Test
  void anOpenIntervalIsNoMatchIfARelayMayHaveHeardOfItsEndThroughLostRecords() {
    ScriptedProbe lossy = run.openLive("lossy");
    ScriptedProbe relay = run.openLive("relay");
    Hold hold = take(a);
    run.sight(now, a);
    at(a);
    hold.close();
    lossy.beginGap();
    send(a, lossy);
    send(lossy, relay);
    lossy.endGap();
    at(relay).sendLost();
    takeTurn(b);
    for (int tries = 0; tries < 20; tries++) {
      run.sight(++now, lossy, relay, b);
    }

    assertThat(gapsAtTheEnd(relay, lossy)).map(Gap::process).contains("lossy");
    assertThat(run.detections).isEmpty();
  }

  @Test
  void anOverlapInRealTimeDoesNotWaitForWhatARelayHasHeardFromALateProcess() {
    ScriptedProbe late = run.openLive("late");
    ScriptedProbe relay = run.openLive("relay");
    take(a);
    run.sight(now, a);
    for (int event = 0; event < 5; event++) {
      at(late).flag("busy").mark();
    }
    send(late, relay);
    at(relay).sendLost();
    take(b);
    run.sight(++now, relay, b);
    run.sight(now + SECOND, a, relay, b);

    assertThat(run.detections).hasSize(1);
  }

  @Test
  void aStartAfterTheSignalThatARelayAnnouncedEarlierIsAGap() {
    ScriptedProbe relay = run.openLive("relay");
    at(relay).announceSendLost();
    takeTurn(a);
    send(a, relay);
    takeTurn(b);

    assertOnlyTheRelaysGap(relay);
  }

  @Test
  void aSignalThatARelaySentBeforeItHeardOfTheEndIsNoGap() {
    ScriptedProbe relay = run.openLive("relay");
    for (int event = 0; event < 5; event++) {
      at(relay).flag("busy").mark();
    }
    takeTurn(a);
    at(relay).sendLost();
    send(a, relay);
    takeTurn(b);

    assertThat(gapsAtTheEnd(relay)).isEmpty();
    assertThat(run.detections).hasSize(1);
  }

  @Test
  void aStartBeforeTheSignalOfARelayMatches() {
    ScriptedProbe relay = run.openLive("relay");
    takeTurn(a);
    send(a, relay);
    takeTurn(b);
    at(relay).sendLost();

    assertThat(gapsAtTheEnd(relay)).isEmpty();
    assertThat(run.detections).hasSize(1);
  }

  /** The checker has the records of a run with no such signal, whose match must be reported. */
  @Test
  void aMatchDoesNotWaitForARelayWhoseHostIsLate() {
    ScriptedProbe relay = run.openLive("relay");
    takeTurn(a);
    send(a, relay);
    at(relay).sendLost();
    takeTurn(b);
    run.sight(now + SECOND, a, b);

    assertThat(run.detections).hasSize(1);
  }

  private void assertOnlyTheRelaysGap(ScriptedProbe... others) {
    assertThat(gapsAtTheEnd(others))
        .singleElement()
        .returns("relay", Gap::process)
        .matches(gap -> gap.reason().startsWith("a stamp that it could not send"));
    assertThat(run.detections).isEmpty();
  }

  @Test
  void anAnnouncedSignalCountsThoughItsSenderIsLate() {
    Runnable release = at(a).announceSendLost();
    Hold hold = take(a);
    run.sight(now, a);
    at(a);
    hold.close();
    release.run();
    takeTurn(b);
    for (int tries = 0; tries < 20; tries++) {
      run.sight(++now, b);
    }

    assertOnlyTheSendersGap();
  }

  @Test
  void anAnnouncedSignalCountsThoughAnotherHasLeftMeanwhile() {
    Runnable other = at(a).announceSendLost();
    at(a).announceSendLost();
    other.run();
    takeTurn(a);
    takeTurn(b);

    assertOnlyTheSendersGap();
  }

  @Test
  void anAnnouncedSignalCountsThoughAGapSwallowedIt() {
    a.beginGap();
    at(a).announceSendLost();
    a.endGap();
    takeTurn(a);
    takeTurn(b);

    assertThat(gapsAtTheEnd()).anyMatch(Gap::hasADoubt);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void anOverlapInRealTimeIsReportedAsSoonAsItIsSeen() {
    at(a).announceSendLost();
    take(a);
    take(b);
    run.sight(now + SECOND, a, b);

    assertThat(run.detections).hasSize(1);
  }

  @Test
  void aRestartEndsWhatWasAnnounced() {
    at(a).announceSendLost();
    a.restart();
    takeTurn(a);
    takeTurn(b);

    assertOneMatch();
  }

  private void assertOnlyTheSendersGap() {
    assertThat(gapsAtTheEnd())
        .singleElement()
        .returns("a", Gap::process)
        .matches(gap -> gap.reason().startsWith("a stamp that it could not send"))
        .matches(gap -> gap.advice().startsWith("Send the message with its stamp"));
    assertThat(run.detections).isEmpty();
  }

  private void assertOneMatch() {
    assertThat(gapsAtTheEnd()).isEmpty();
    assertThat(run.detections).hasSize(1);
  }

  /** Both live until now. */
  private List<Gap> gapsAtTheEnd(ScriptedProbe... others) {
    at(a);
    at(b);
    return run.conclude(
            Stream.concat(Stream.of(a, b), Stream.of(others)).toArray(ScriptedProbe[]::new))
        .gaps();
  }

  private Hold take(ScriptedProbe process) {
    return at(process).keyedFlag("lock").hold("k");
  }

  private void takeTurn(ScriptedProbe process) {
    Hold hold = take(process);
    at(process);
    hold.close();
  }

  /** The process's probe, a millisecond after the last call of any. */
  private Probe at(ScriptedProbe process) {
    now += 1_000;
    process.setWall(now);
    return process.probe();
  }
}
