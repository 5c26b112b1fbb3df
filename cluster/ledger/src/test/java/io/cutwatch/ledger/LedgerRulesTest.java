package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.model.RunFacts.Loss;
import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LedgerRulesTest {
  private static final String RUN = "soak";
  private static final List<String> ROSTER = List.of("a", "b");
  private static final WatchSpec BOTH = watch("both", "up@a AND up@b");

  private final Ledger ledger = LocalLedger.inMemory();
  private final LedgerView view = ledger.view();

  @Test
  void aRunsNameIsUsedOnce() {
    start(ROSTER);
    refused(new Command.StartRun(RUN, null, List.of(), List.of(), 2), "already exists");
    commit(new Command.DeleteRun(RUN));
    refused(new Command.StartRun(RUN, null, List.of(), List.of(), 3), "was deleted");
    assertThat(view.runs()).isEmpty();
    assertThat(view.deletedRuns()).containsExactly(RUN);
  }

  @Test
  void aLateRetryChangesNothing() {
    start(ROSTER);
    UUID request = UUID.randomUUID();
    var add = new Command.AddWatches(RUN, List.of(watch("other", "up@a")));
    ledger.submit(request, add).join();
    commit(new Command.RemoveWatches(RUN, List.of("other")));
    ledger.submit(request, add).join();
    assertThat(view.run(RUN).findWatch("other")).isEmpty();
  }

  @Test
  void aFileOfWatchesIsAddedWholeOrNotAtAll() {
    start(ROSTER);
    WatchSpec good = watch("good", "up@a");
    refused(new Command.AddWatches(RUN, List.of(good, good)), "given twice");
    refused(new Command.AddWatches(RUN, List.of(good, watch("both", "up@b"))), "different watch");
    refused(new Command.AddWatches(RUN, List.of(good, watch("x", "up@c"))), "watch \"x\"");
    refused(new Command.AddWatches(RUN, List.of(good, watch("x", "ALL up@c*"))), "watch \"x\"");
    refused(new Command.AddWatches(RUN, List.of(good, watch("x", "up@a OR"))), "watch \"x\"");
    assertThat(view.run(RUN).watches()).extracting(RunWatch::name).containsExactly("both");
  }

  @Test
  void aRosterAtTheFinishMustFitTheWatches() {
    start(null);
    refused(new Command.FinishRun(RUN, List.of("a"), List.of(), 2), "watch \"both\"");
    assertThat(facts().finished()).isFalse();
    commit(new Command.FinishRun(RUN, ROSTER, List.of(), 2));
    refused(new Command.FinishRun(RUN, List.of("a", "b", "c"), List.of(), 3), "different roster");
  }

  @Test
  void theFirstDetectionOfAnInstanceStays() {
    start(ROSTER);
    Detection first = Findings.of("both", 1, 2, true);
    Detection rival =
        new Detection("both", first.instance(), Map.of(), List.of(), null, null, List.of());
    record(List.of(first, rival));
    record(List.of(rival, Findings.of("both", 2, 2, true)));
    assertThat(view.detections(RUN, 0, 10))
        .extracting(RecordedDetection::sequence)
        .containsExactly(1L, 2L);
    assertThat(view.detections(RUN, 0, 1).get(0).detection()).isEqualTo(first);
    assertThat(both().verdict()).isEqualTo(Verdict.DETECTED);
  }

  @Test
  void aNameAddedAgainIsANewWatch() {
    start(ROSTER);
    long old = both().id();
    record(Findings.range("both", 0, 3));
    commit(new Command.RemoveWatches(RUN, List.of("both")));
    commit(new Command.AddWatches(RUN, List.of(BOTH)));
    Findings.record(ledger, RUN, old, Findings.range("both", 3, 5)).join();
    assertThat(both().verdict()).isEqualTo(Verdict.INCOMPLETE);
    record(Findings.range("both", 0, 1));
    assertThat(view.detections(RUN, "both", 0, 10))
        .extracting(RecordedDetection::sequence)
        .containsExactly(4L);
    assertThat(view.detections(RUN, 0, 10)).hasSize(4);
  }

  @Test
  void rearmingKeepsEarlierDetections() {
    start(ROSTER);
    record(Findings.range("both", 0, 1));
    commit(new Command.RearmWatch(RUN, "both", 50, 60L));
    record(Findings.range("both", 0, 1));
    assertThat(both().spec().sinceMicros()).isEqualTo(50);
    assertThat(view.detections(RUN, "both", 0, 10)).hasSize(2);
  }

  @Test
  void neverHeldNeedsEveryHostAndTheCurrentFacts() {
    commit(new Command.RegisterHost("early"));
    start(ROSTER);
    commit(new Command.RegisterHost("retired"));
    commit(new Command.RetireHost("retired", 0, List.of(RUN), false));
    commit(new Command.FinishRun(RUN, null, List.of("named"), 2));
    assertThat(facts().unconfirmedHosts()).containsExactly("early", "named");
    refused(conclusion(0, 1), "lacks the gaps");

    commit(new Command.ListHistories(RUN, "early", List.of(new Listed(1, "a", 10, 0)), true));
    Command stale = conclusion(0, 1);
    commit(new Command.ListHistories(RUN, "named", List.of(), true));
    commit(stale);
    assertThat(both().verdict()).isEqualTo(Verdict.INCOMPLETE);
    commit(conclusion(0, 1));
    assertThat(both().verdict()).isEqualTo(Verdict.NEVER_HELD);

    commit(new Command.ListHistories(RUN, "early", List.of(new Listed(1, "a", 5, 0)), true));
    assertThat(both().verdict()).isEqualTo(Verdict.NEVER_HELD);
    commit(new Command.ListHistories(RUN, "early", List.of(new Listed(1, "a", 20, 0)), true));
    assertThat(both().verdict()).isEqualTo(Verdict.INCOMPLETE);
  }

  @Test
  void aForgottenHostIsLeftOutOfLaterRunsOnly() {
    commit(new Command.RegisterHost("idle"));
    start(ROSTER);
    commit(new Command.ForgetHost("idle", List.of()));
    refused(new Command.ForgetHost("idle", List.of()), "has no host");
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    refused(conclusion(0, 1), "lacks the gaps");

    commit(new Command.StartRun("later", ROSTER, List.of(), List.of(BOTH), 3));
    assertThat(view.awaitedHosts("later")).isEmpty();
    commit(new Command.RegisterHost("idle"));
    assertThat(view.awaitedHosts("later")).containsExactly(HostId.named("idle"));
  }

  @Test
  void aRunMayLeaveTheRegisteredHostsOut() {
    commit(new Command.RegisterHost("before"));
    commit(new Command.StartRun(RUN, ROSTER, List.of("player"), List.of(BOTH), 1, true, null));
    commit(new Command.RegisterHost("during"));
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    assertThat(facts().unconfirmedHosts()).containsExactly("player");
  }

  @Test
  void aSplitWatchIsConcludedByAllOfItsShares() {
    start(ROSTER);
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    commit(conclusion(0, 2));
    commit(conclusion(1, 3));
    assertThat(view.run(RUN).concluded()).isFalse();
    commit(conclusion(1, 2));
    assertThat(both().verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void sharesThatWereSplitAreAllAwaitedButNotThoseOfAMoveThatTheFinishCalledOff() {
    List<List<String>> two = List.of(List.of("n:1"), List.of("n:2"));
    start(ROSTER);
    for (Share donor : List.of(Share.WHOLE, new Share(1, 2))) {
      commit(new Command.SplitShare(RUN, donor, two));
      commit(new Command.SplitShare(RUN, donor, two));
      commit(new Command.NarrowShare(RUN, donor));
      commit(new Command.NarrowShare(RUN, donor));
    }
    commit(new Command.SplitShare(RUN, new Share(0, 2), two));
    Spread moving = view.run(RUN).spread();
    assertThat(moving.size()).isEqualTo(4);
    assertThat(Codec.decode(Codec.encode(moving), Spread.class)).isEqualTo(moving);
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    commit(new Command.NarrowShare(RUN, new Share(0, 2)));
    commit(conclusion(0, 2));
    commit(conclusion(1, 4));
    assertThat(view.run(RUN).concluded()).isFalse();
    commit(conclusion(3, 4));
    assertThat(both().verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void theGapsOfSharesAreMergedAndARacerCannotReopenAFinalShare() {
    start(ROSTER);
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    var lost = new Gap("a", "abandoned", true, null, null, null);
    Gap late = Gap.late("b", "still on its way");
    commit(conclusion(0, 2, lost));
    commit(conclusion(0, 2, lost, late));
    commit(conclusion(1, 2, late, lost));
    assertThat(both().conclusion().gaps()).containsExactly(lost, late);
    commit(conclusion(1, 2));
    assertThat(both().conclusion().gaps()).containsExactly(lost);
    refused(conclusion(2, 2), "no share 2 of 2");
  }

  @Test
  void sharesThatWereConcludedForOtherFactsDoNotCount() {
    start(ROSTER);
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    commit(conclusion(0, 2));
    commit(new Command.ListHistories(RUN, "h", List.of(new Listed(1, "a", 10, 0)), false));
    commit(conclusion(1, 2));
    assertThat(both().conclusion()).isNull();
  }

  @Test
  void theSpreadOnlyRisesAndLeavesTheFactsAlone() {
    start(ROSTER);
    RunFacts before = facts();
    List<Integer> seen = new ArrayList<>();
    ledger.addListener(
        new LedgerListener() {
          @Override
          public void runChanged(String run) {
            seen.add(view.run(run).spread().size());
          }
        });
    assertThat(view.run(RUN).spread().size()).isEqualTo(1);
    commit(new Command.RaiseSpread(RUN, 4));
    commit(new Command.RaiseSpread(RUN, 2));
    refused(new Command.RaiseSpread(RUN, Spread.MAX + 1), "at most");
    assertThat(seen).containsOnly(4);
    assertThat(facts()).isEqualTo(before);
  }

  @Test
  void abandoningIsFinal() {
    commit(new Command.RegisterHost("gone"));
    start(ROSTER);
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    commit(new Command.AbandonHost(RUN, "gone", List.of()));
    commit(new Command.Lose(RUN, new Loss(7L, "a", "abandoned")));
    commit(new Command.Lose(RUN, new Loss(7L, "a", "rebooted")));
    commit(new Command.ListHistories(RUN, "gone", List.of(), true));
    assertThat(facts().unconfirmedHosts()).isEmpty();
    assertThat(facts().losses()).extracting(Loss::process).containsExactly(Gap.WHOLE_RUN, "a");
    assertThat(view.hosts()).isEmpty();
  }

  @Test
  void aRestoredStateIsTheSame() {
    var table = new MemoryTable();
    var state = new LedgerState(table);
    UUID request = UUID.randomUUID();
    var start = new Command.StartRun(RUN, ROSTER, List.of("h"), List.of(BOTH), 1);
    state.apply(request, start);
    for (Command command :
        List.of(
            new Command.PutMember(new Member("n")),
            new Command.FinishRun(RUN, null, List.of(), 2),
            new Command.ListHistories(RUN, "h", List.of(new Listed(1, "a", 10, 3)), true))) {
      state.apply(UUID.randomUUID(), Codec.decode(Codec.encode(command), Command.class));
    }
    var done = new Conclusion("both", state.run(RUN).facts().version(), List.of(), List.of());
    state.apply(UUID.randomUUID(), new Command.Conclude(RUN, 1, done));

    var restored = new LedgerState(table);
    restored.restore(state.saveCatalog(), () -> {});
    assertThat(restored.saveCatalog()).isEqualTo(state.saveCatalog());
    assertThat(restored.runs()).isEqualTo(state.runs());
    assertThat(restored.run(RUN).watch("both").verdict()).isEqualTo(Verdict.NEVER_HELD);
    assertThat(restored.apply(request, start)).isEmpty();
  }

  private static WatchSpec watch(String name, String condition) {
    return new WatchSpec(name, condition, null);
  }

  private void start(@Nullable List<String> roster) {
    commit(new Command.StartRun(RUN, roster, List.of(), List.of(BOTH), 1));
  }

  private void record(List<Detection> detections) {
    Findings.record(ledger, RUN, both().id(), detections).join();
  }

  private Command conclusion(int share, int shares, Gap... gaps) {
    var conclusion =
        new Conclusion("both", facts().version(), List.of(gaps), List.of(), share, shares);
    return new Command.Conclude(RUN, both().id(), conclusion);
  }

  private RunWatch both() {
    return view.run(RUN).watch("both");
  }

  private RunFacts facts() {
    return view.run(RUN).facts();
  }

  private void commit(Command command) {
    ledger.submit(command).join();
  }

  private void refused(Command command, String cause) {
    assertThatThrownBy(() -> commit(command))
        .hasCauseInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }
}
