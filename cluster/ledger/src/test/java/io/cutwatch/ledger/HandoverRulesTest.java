package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.model.RunFacts.Loss;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.Placement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three nodes, a host, and a run with one history. */
class HandoverRulesTest {
  private static final String RUN = "run";
  private static final long HISTORY = 1;
  private static final long ITS_GROUP = 1L << Placement.groupOf(HISTORY);
  private static final long SPOOL = 7;

  private final LedgerState state = new LedgerState(new MemoryTable());

  @BeforeEach
  void found() {
    commit(new Command.PutMembers(Stream.of("a", "b", "c").map(Member::new).toList()));
    commit(new Command.RegisterHost("host", SPOOL, List.of()));
    commit(new Command.StartRun(RUN, List.of("p"), List.of(), List.of(), 1));
    record("a", 100, 100);
  }

  @Test
  void aLengthOnlyRisesAndChangesNoFacts() {
    long facts = state.factsVersion(RUN);
    record("b", 0, 150);
    record("c", 120, 120);
    record("stranger", 900, 900);
    assertThat(state.confirmedLengths(RUN)).containsOnly(Map.entry(HISTORY, 150L));
    assertThat(state.factsVersion(RUN)).isEqualTo(facts);
  }

  @Test
  void aNewZoneIsAnEpochAndOutlastsAFoundersListAndEndsNoLeave() {
    beginLeave("c");
    long epoch = state.epoch();
    commit(new Command.SetZone("c", "west"));
    commit(new Command.SetZone("c", "west"));
    commit(new Command.SetZone("stranger", "west"));
    assertThat(state.epoch()).isEqualTo(epoch + 1);
    assertThat(state.leaving()).containsExactly("c");
    commit(new Command.PutMembers(Stream.of("a", "b", "c").map(Member::new).toList()));
    assertThat(state.members()).extracting(Member::zone).containsExactly("", "", "west");
  }

  @Test
  void onlyANodeThatWasChallengedAndHasThreeToReplaceItBecomesAbsent() {
    commit(new Command.PutMembers(List.of(new Member("d"))));
    long epoch = state.epoch();
    commit(new Command.SetPresence("d", Presence.CHALLENGED));
    commit(new Command.SetPresence("d", Presence.PRESENT));
    commit(new Command.SetPresence("d", Presence.ABSENT));
    assertThat(state.epoch()).isEqualTo(epoch);

    for (Presence step : List.of(Presence.CHALLENGED, Presence.ABSENT, Presence.CHALLENGED)) {
      commit(new Command.SetPresence("d", step));
      commit(new Command.SetPresence("c", step));
    }
    assertThat(state.presence("d")).isEqualTo(Presence.ABSENT);
    assertThat(state.presence("c")).isEqualTo(Presence.CHALLENGED);
    assertThat(state.epoch()).isEqualTo(epoch + 1);

    commit(new Command.SetPresence("d", Presence.PRESENT));
    assertThat(state.epoch()).isEqualTo(epoch + 2);
  }

  @Test
  void aLeaveNeedsTwoOfTheNodesThatStay() {
    beginLeave("c");
    hasToldAll("c");
    verify("a", "c");
    commit(new Command.Verified("b", state.round(), new Handover.Progress(~ITS_GROUP, 5)));
    assertStays("c");
    verify("b");
    assertGoes("c");
  }

  @Test
  void oneIsEnoughIfNoOtherStays() {
    beginLeave("b");
    beginLeave("c");
    hasToldAll("c");
    assertStays("c");
    verify("a");
    assertGoes("c");
  }

  @Test
  void aSilentLeaverNeedsEveryHostsReportOfThisEpoch() {
    beginLeave("c");
    report(state.epoch() - 1, SPOOL, true);
    report(state.epoch(), SPOOL + 1, true);
    report(state.epoch(), SPOOL, false);
    verify("a", "b");
    assertStays("c");

    report(state.epoch(), SPOOL, true);
    assertThat(state.confirmedLengths(RUN)).containsEntry(HISTORY, 200L);
    assertStays("c");
    verify("a", "b");
    assertGoes("c");
  }

  @Test
  void orItsAbandonment() {
    beginLeave("c");
    verify("a", "b");
    commit(new Command.AbandonHost(RUN, "host", List.of()));
    assertGoes("c");
  }

  @Test
  void aRunThatStartsDuringTheLeaveNeedsNoReport() {
    beginLeave("c");
    report(state.epoch(), SPOOL, true);
    commit(new Command.StartRun("later", null, List.of(), List.of(), 2));
    verify("a", "b");
    assertGoes("c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "repeat", "restart"})
  void noOldWordCounts(String event) {
    beginLeave("c");
    hasToldAll("c");
    long round = state.round();
    verify("a", "b");
    switch (event) {
      case "join" -> commit(new Command.PutMember(new Member("d")));
      case "repeat" -> beginLeave("c");
      default -> hasToldAll("b");
    }
    report(state.epoch(), SPOOL, false);
    commit(new Command.Verified("b", round, new Handover.Progress(-1, 0)));
    verify("a");
    assertThat(state.handover().unverifiedGroups()).isEqualTo(ITS_GROUP);
  }

  @Test
  void aHistoryThatOutlivesTheFinishNeedsItsHostUntilItIsDelivered() {
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    list(130, List.of(HISTORY));
    assertThat(state.confirmedLengths(RUN)).as("a list may be ahead").containsEntry(HISTORY, 100L);
    beginLeave("c");
    verify("a", "b");
    assertStays("c");

    list(140, List.of());
    list(140, List.of(HISTORY)); // A late repeat.
    assertThat(state.confirmedLengths(RUN)).containsEntry(HISTORY, 140L);
    assertStays("c");
    verify("a", "b");
    assertGoes("c");
  }

  @Test
  void anUndeliveredHistoryIsLostIfALaterShipperFindsItsSpoolDeleted() {
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    list(130, List.of(HISTORY));
    commit(new Command.RegisterHost("host", SPOOL + 1, List.of(SPOOL)));
    assertThat(state.deliveringHosts(RUN)).containsExactly(new HostId("host", SPOOL + 1));
    commit(new Command.DoubtList(RUN, "host", SPOOL + 2, "another machine", Map.of()));
    commit(new Command.DoubtList(RUN, "host", SPOOL + 1, "deleted", Map.of()));
    assertThat(state.run(RUN).facts().losses()).containsExactly(new Loss(HISTORY, "p", "deleted"));
    assertThat(state.handover().unreported()).isEmpty();
  }

  /** It lists instead of reporting, after the others have verified less. */
  @Test
  void aHostThatRetiresDuringALeaveHasItsListVerified() {
    beginLeave("c");
    verify("a", "b");
    commit(
        new Command.ListHistories(
            RUN, "host", SPOOL, List.of(new Listed(HISTORY, "p", 140, 0)), false, List.of()));
    commit(new Command.RetireHost("host", SPOOL, List.of(RUN), false));
    assertStays("c");
    verify("a", "b");
    assertGoes("c");
  }

  @Test
  void onlyALostHistoryIsWrittenOffAndOnlyFromTheLengthThatWasSeen() {
    writeOff(40, 100);
    assertThat(state.confirmedLengths(RUN)).containsEntry(HISTORY, 100L);
    commit(new Command.Lose(RUN, new Loss(HISTORY, "p", "abandoned")));
    writeOff(40, 90);
    assertThat(state.lengthsOfLost(RUN)).containsEntry(HISTORY, 100L);

    long facts = state.factsVersion(RUN);
    writeOff(40, 100);
    record("a", 40, 500);
    assertThat(state.lengthsOfLost(RUN)).as("bytes behind the hole").containsEntry(HISTORY, 40L);
    assertThat(state.factsVersion(RUN)).isEqualTo(facts + 1);
  }

  @Test
  void bytesOfALostHistoryThatTurnUpAreCheckedToo() {
    commit(new Command.Lose(RUN, new Loss(HISTORY, "p", "abandoned")));
    long facts = state.factsVersion(RUN);
    record("b", 120, 120);
    assertThat(state.lengthsOfLost(RUN)).containsEntry(HISTORY, 120L);
    assertThat(state.factsVersion(RUN)).isGreaterThan(facts);
  }

  @Test
  void aSnapshotKeepsALeaveWhereItWas() {
    beginLeave("c");
    report(state.epoch(), SPOOL, true);
    verify("a");
    var restored = new LedgerState(new MemoryTable());
    restored.restore(state.saveCatalog(), () -> {});
    assertThat(restored.handover()).isEqualTo(state.handover());
    assertThat(restored.confirmedLengths(RUN)).isEqualTo(state.confirmedLengths(RUN));
  }

  @Test
  void manyLengthsGoInSeveralCommandsOfWhichTheLastHasTheEpoch() {
    List<HistoryLength> lengths =
        LongStream.rangeClosed(1, 50_000)
            .mapToObj(id -> new HistoryLength(id, 1 << 30, 1 << 30))
            .toList();
    List<Command> commands = Command.RecordLengths.inParts("a", Map.of(RUN, lengths), 1L);
    assertThat(commands)
        .map(each -> ((Command.RecordLengths) each).epoch())
        .containsExactly(null, null, 1L);
    assertThat(commands.stream().mapToInt(each -> Codec.encode(each).length).sum())
        .isLessThan(8 * 50_000);
    commands.forEach(this::commit);
    assertThat(state.unrecorded(RUN, lengths)).isEmpty();
  }

  @Test
  void aLossOfAnUnknownProcessGetsItsNameFromTheHostsList() {
    commit(new Command.Lose(RUN, new Loss(HISTORY, Gap.UNKNOWN_PROCESS, "given up")));
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    list(100, List.of());
    assertThat(state.run(RUN).facts().losses()).containsExactly(new Loss(HISTORY, "p", "given up"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamedHostMustReportOnlyWhileItMayHaveAShipper(boolean only) {
    commit(new Command.DeleteRun(RUN));
    commit(new Command.RetireHost("host", SPOOL, List.of(), false));
    commit(
        new Command.StartRun(
            "second", null, List.of("named"), List.of(), 1, only, null, 1L, "", null));
    beginLeave("c");
    assertThat(state.handover().knowsLengthsOn("c")).isTrue();

    commit(new Command.RegisterHost("named", SPOOL, List.of()));
    assertStays("c");

    commit(new Command.RetireHost("named", SPOOL, List.of("second"), false));
    assertThat(apply(new Command.FinishLeave("c", false))).contains(Refusals.UNVERIFIED);
    assertGoes("c");
  }

  @ParameterizedTest
  @CsvSource({"trace-1a2b, ''", "team/trace-1a2b, team"})
  void theHostOfAPlayedTraceMustReportThoughItNeverRegisters(String host, String project) {
    commit(new Command.DeleteRun(RUN));
    commit(new Command.RetireHost("host", SPOOL, List.of(), false));
    commit(
        new Command.StartRun(
            "played", null, List.of(host), List.of(), 1, true, null, 1L, project, null));
    beginLeave("c");

    assertThat(state.handover().knowsLengthsOn("c")).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Only its name tells a played trace's host from one that has no shipper",
      withExceptions = AssertionError.class)
  void aUsersHostThatIsNamedLikeOneNeedNot() {
    commit(new Command.DeleteRun(RUN));
    commit(new Command.RetireHost("host", SPOOL, List.of(), false));
    commit(
        new Command.StartRun(
            "second", null, List.of("trace-db"), List.of(), 1, true, null, 1L, "", null));
    beginLeave("c");

    assertThat(state.handover().knowsLengthsOn("c")).isTrue();
  }

  @Test
  void callingOffALeaveThatHasEndedAddsNobody() {
    beginLeave("c");
    hasToldAll("c");
    verify("a", "b");
    assertGoes("c");

    commit(new Command.CallOffLeave("c"));

    assertThat(state.members()).hasSize(2);
    assertThat(state.hasLeft("c")).isTrue();
  }

  private void beginLeave(String node) {
    commit(new Command.BeginLeave(node));
  }

  private void record(String node, long readable, long confirmed) {
    commit(new Command.RecordLengths(node, Map.of(RUN, packed(readable, confirmed)), null));
  }

  private void hasToldAll(String node) {
    commit(new Command.RecordLengths(node, Map.of(), state.epoch()));
  }

  private void report(long epoch, long spool, boolean complete) {
    commit(new Command.ReportLengths(RUN, "host", spool, epoch, packed(0, 200), complete));
  }

  private void list(long length, List<Long> undelivered) {
    commit(
        new Command.ListHistories(
            RUN, "host", SPOOL, List.of(new Listed(HISTORY, "p", length, 0)), true, undelivered));
  }

  private void writeOff(long kept, long confirmed) {
    commit(new Command.WriteOff(RUN, packed(kept, confirmed)));
  }

  private static byte[] packed(long readable, long confirmed) {
    return HistoryLength.pack(List.of(new HistoryLength(HISTORY, readable, confirmed)));
  }

  private void verify(String... nodes) {
    for (String node : nodes) {
      commit(new Command.Verified(node, state.round(), new Handover.Progress(-1, 0)));
    }
  }

  private void assertStays(String node) {
    assertThat(apply(new Command.FinishLeave(node))).contains(Refusals.UNVERIFIED);
  }

  private void assertGoes(String node) {
    commit(new Command.FinishLeave(node));
    assertThat(state.members()).extracting(Member::name).doesNotContain(node);
  }

  private void commit(Command command) {
    assertThat(apply(command)).isEmpty();
  }

  /** Through the codec, as in a log. */
  private Optional<String> apply(Command command) {
    return state.apply(UUID.randomUUID(), Codec.decode(Codec.encode(command), Command.class));
  }
}
