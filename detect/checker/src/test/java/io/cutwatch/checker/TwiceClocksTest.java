package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under TWICE, b's hold follows four events of a, and the checker has only the first two. */
class TwiceClocksTest {
  private static final String CONDITION = "TWICE paid@*";
  private static final long HEARD = 4;

  private final ScriptedRun run = new ScriptedRun(CONDITION);
  private BiConsumer<ScriptedProbe, ScriptedProbe> send = ScriptedRun::send;

  @ParameterizedTest
  @CsvSource({"DIRECT, false", "DIRECT, true", "VECTOR, false", "VECTOR, true"})
  void theClockIsExactThoughHistoryComesAfterTheFinish(StampKind stamps, boolean relayed) {
    ScriptedProbe[] all = open(stamps);
    finishEarly(all, relayed, List.of());
    for (ScriptedProbe each : List.of(all[2], all[0])) {
      run.ship(each);
      run.settle();
    }

    CutEntry second = provedDetection().cut().get(1);
    assertThat(second.clockIsBound()).isFalse();
    assertThat(second.clock()).containsEntry("a", HEARD);
  }

  @ParameterizedTest
  @CsvSource({"DIRECT, false", "DIRECT, true", "VECTOR, false", "VECTOR, true"})
  void theClockIsAnUpperBoundIfThatHistoryIsLost(StampKind stamps, boolean relayed) {
    ScriptedProbe[] all = open(stamps);
    finishEarly(
        all,
        relayed,
        List.of(
            new RunFacts.Loss(all[0].id(), "a", "its host is gone"),
            new RunFacts.Loss(all[2].id(), "relay", "its host is gone")));

    assertIsExplainedBound(provedDetection());
  }

  @Test
  void orIfOnlyTheHistoryOfTheRelayIsLost() {
    ScriptedProbe[] all = open(StampKind.DIRECT);
    finishEarly(all, true, List.of(new RunFacts.Loss(all[2].id(), "relay", "its host is gone")));

    CutEntry second = provedDetection().cut().get(1);
    assertThat(second.clockIsBound()).isTrue();
    assertThat(second.clock().get("a")).isGreaterThanOrEqualTo(HEARD);
  }

  /** The message leaves b's Lamport time below a's. */
  @ParameterizedTest
  @CsvSource({"DIRECT, false", "DIRECT, true", "VECTOR, false", "VECTOR, true"})
  void orIfTheNewsCameWithoutItsStamp(StampKind stamps, boolean lost) {
    ScriptedProbe[] all = open(stamps);
    send =
        (from, to) -> {
          from.probe().stamp();
          to.probe().accept(new byte[] {(byte) 0xff});
        };
    var loss = new RunFacts.Loss(all[0].id(), "a", "its host is gone");
    finishEarly(all, false, lost ? List.of(loss) : List.of());

    assertIsExplainedBound(provedDetection());
  }

  @Test
  void aHolderThatWasSeenAfterTheSecondHoldHasNoUnreadCause() {
    ScriptedProbe[] all = open(StampKind.DIRECT);
    all[0].probe().flag("paid").mark();
    all[1].probe().accept(new byte[] {(byte) 0xff});
    all[1].probe().flag("paid").mark();
    run.sight(1_000, all);

    assertThat(provedDetection().cut().get(1).clock()).containsEntry("a", 2L);
  }

  private void assertIsExplainedBound(Detection found) {
    assertThat(found.cut().get(1).clockIsBound()).isTrue();
    assertThat(found.cut().get(1).clock().get("a")).isGreaterThanOrEqualTo(HEARD);

    Inquiry inquiry = run.checker.explain(found, CONDITION, List.of());
    while (inquiry.step()) {
      run.stepWithoutTime();
    }
    assertThat(inquiry.answer()).isNotNull();
  }

  private ScriptedProbe[] open(StampKind stamps) {
    run.stamps = stamps;
    return new ScriptedProbe[] {run.openLive("a"), run.openLive("b"), run.openLive("relay")};
  }

  /** Lists a and the relay while they still run. */
  private void finishEarly(ScriptedProbe[] all, boolean relayed, List<RunFacts.Loss> losses) {
    ScriptedProbe a = all[0];
    ScriptedProbe b = all[1];
    ScriptedProbe relay = all[2];
    a.probe().flag("paid").mark();
    run.ship(all);
    List<String> roster = List.of("a", "b", "relay");
    List<RunFacts.Listed> listed = List.of(listed(a, "a"), listed(b, "b"), listed(relay, "relay"));

    a.probe().flag("other").mark();
    send.accept(a, relayed ? relay : b);
    if (relayed) {
      send.accept(relay, b);
    }
    b.probe().flag("paid").mark();
    run.ship(b);
    run.checker.factsChanged(new RunFacts(1, roster, true, List.of(), listed, losses));
    run.settle();
  }

  private static RunFacts.Listed listed(ScriptedProbe probe, String process) {
    return new RunFacts.Listed(probe.id(), process, probe.length(), 0);
  }

  private Detection provedDetection() {
    assertThat(run.detections).hasSize(1);
    Detection found = run.detections.get(0);
    assertThat(found.cut().get(1).clock().get("a")).isLessThan(found.cut().get(0).until());
    return found;
  }
}
