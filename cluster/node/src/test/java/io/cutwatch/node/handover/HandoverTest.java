package io.cutwatch.node.handover;

import static io.cutwatch.node.handover.SteppedCluster.NODES;
import static io.cutwatch.node.handover.SteppedCluster.RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Shortage;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandoverTest {
  private static final long HISTORY = 4;
  private static final long[] ONE = {HISTORY};
  private static final Duration PERIOD = Duration.ofNanos(LengthRecorder.PERIOD_NANOS);

  private SteppedCluster cluster;
  private LedgerView view;

  @BeforeEach
  void found(@TempDir Path root) throws IOException {
    cluster = new SteppedCluster(root);
    view = cluster.ledger.view();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void oneOfThreeStoresRecordsALengthAndOnlyWhenItHasChanged() {
    cluster.confirm(NODES, new long[] {HISTORY, 8}, 0, 10);
    cluster.pass(PERIOD.multipliedBy(2));
    assertThat(view.confirmedLengths(RUN)).isEqualTo(Map.of(HISTORY, 10L, 8L, 10L));
    cluster.pass(PERIOD.multipliedBy(4));
    assertThat(cluster.submitted).hasSize(1);

    cluster.confirm(NODES, ONE, 10, 5);
    cluster.pass(PERIOD.multipliedBy(4));
    assertThat(cluster.submitted).hasSize(2);
    assertThat(
            HistoryLength.unpack(
                ((Command.RecordLengths) cluster.submitted.get(1)).runs().get(RUN)))
        .containsExactly(new HistoryLength(HISTORY, 15, 15));
  }

  @Test
  void aLostHistoryIsRecordedAtOnceAndThenNoMoreOftenThanAnother() {
    cluster.confirm(NODES, ONE, 0, 10);
    cluster.commit(new Command.Lose(RUN, new RunFacts.Loss(HISTORY, "p", "abandoned")));
    for (int tick = 1; tick <= 30; tick++) {
      cluster.pass(Duration.ofMillis(100));
      cluster.confirm(NODES, ONE, 10L * tick, 10);
    }
    assertThat(view.lengthsOfLost(RUN)).containsEntry(HISTORY, 10L);
    assertThat(cluster.submitted).hasSize(1);
  }

  @Test
  void lengthsAreRecordedOnceTheLedgerIsBack() {
    cluster.hasMajority = false;
    cluster.confirm(NODES, ONE, 0, 10);
    cluster.pass(PERIOD.multipliedBy(3));
    cluster.hasMajority = true;
    cluster.pass(Duration.ofSeconds(1));
    assertThat(view.confirmedLengths(RUN)).containsEntry(HISTORY, 10L);
  }

  @Test
  void aLeaveIsReadyOnceTheOthersHaveFiledWhatOnlyTheLeaverHadRecorded() {
    cluster.confirm(List.of("c"), ONE, 0, 10);
    Leave leave = beginLeaveOfC();
    assertThat(follow(leave, Duration.ofSeconds(29))).isEqualTo(Leave.State.WAITING);
    assertThat(follow(leave, Duration.ofSeconds(3))).isEqualTo(Leave.State.STALLED);
    assertThat(leave.obstacle()).contains("[a, b] cannot fetch");

    cluster.confirm(List.of("a", "b"), ONE, 0, 10);
    cluster.pass(Duration.ofSeconds(2));
    assertThat(leave.look(cluster.nanos())).isEqualTo(Leave.State.READY);
    cluster.commit(new Command.FinishLeave("c"));
    assertThat(leave.look(cluster.nanos())).isEqualTo(Leave.State.CALLED_OFF);
  }

  @Test
  void aRunThatKeepsGrowingKeepsNoLeaveWaiting() {
    cluster.confirm(NODES, ONE, 0, 10);
    Leave leave = beginLeaveOfC();
    for (int tick = 1; tick <= 20; tick++) {
      cluster.confirm(List.of("a", "b"), ONE, 10L * tick, 10);
      cluster.pass(Duration.ofMillis(100));
    }
    assertThat(leave.look(cluster.nanos())).isEqualTo(Leave.State.READY);
  }

  @Test
  void whatASilentLeaverAloneHadIsNamedAndCanBeGivenUp() {
    cluster.confirm(NODES, ONE, 0, 10);
    cluster.confirm(List.of("c"), ONE, 10, 10);
    cluster.confirm(NODES, ONE, 20, 10);
    cluster.pass(PERIOD.multipliedBy(2));
    cluster.silent.add("c");
    Leave leave = beginLeaveOfC();
    assertThat(follow(leave, Duration.ofSeconds(10))).isEqualTo(Leave.State.WAITING);
    assertThat(leave.isIdle(cluster.nanos())).isTrue();

    Remains remains =
        Remains.survey(
            view,
            RUN,
            () -> Stream.of("a", "b").map(node -> cluster.stores.get(node).copies(RUN)).toList());
    var loss = new LossAcceptance(view, "c", List.of(remains), run -> Map.of(HISTORY, "p"));
    Shortage shortage = loss.shortage(List.of("c"));
    assertThat(shortage.histories())
        .containsExactly(new Shortage.History(RUN, HistoryIds.format(HISTORY), "p", 10, 30));
    assertThat(loss.isWithin(shortage)).isTrue();

    loss.losses().forEach(cluster::commit);
    loss.writeOffs().forEach(cluster::commit);
    assertThat(follow(leave, Duration.ofSeconds(2))).isEqualTo(Leave.State.READY);
    assertThat(view.lengthsOfLost(RUN)).containsOnly(Map.entry(HISTORY, 10L));
  }

  @Test
  void aSilentHostThatIsGivenUpWithTheLeaverIsStillAwaitedByLaterRuns() {
    cluster.commit(new Command.RegisterHost("h", 7, List.of(), ""));
    cluster.silent.add("c");
    beginLeaveOfC();
    Remains remains = Remains.survey(view, RUN, List::of);

    new LossAcceptance(view, "c", List.of(remains), run -> Map.of())
        .losses()
        .forEach(cluster::commit);
    cluster.commit(new Command.StartRun("later", null, List.of(), List.of(), 2));

    assertThat(view.awaitedHosts(RUN)).isEmpty();
    assertThat(view.awaitedHosts("later")).containsExactly(new HostId("h", 7));
  }

  @Test
  void deletingTheRunEndsTheWait() {
    cluster.confirm(List.of("c"), ONE, 0, 10);
    Leave leave = beginLeaveOfC();
    assertThat(follow(leave, Duration.ofSeconds(4))).isEqualTo(Leave.State.WAITING);
    cluster.commit(new Command.DeleteRun(RUN));
    assertThat(follow(leave, Duration.ofSeconds(2))).isEqualTo(Leave.State.READY);
  }

  private Leave beginLeaveOfC() {
    cluster.commit(new Command.BeginLeave("c"));
    return new Leave(view, "c", cluster.nanos());
  }

  /** The first state in that time that is not {@code WAITING}, if any. */
  private Leave.State follow(Leave leave, Duration time) {
    long end = cluster.nanos() + time.toNanos();
    while (leave.look(cluster.nanos()) == Leave.State.WAITING && cluster.nanos() < end) {
      cluster.pass(Duration.ofMillis(100));
    }
    return leave.look(cluster.nanos());
  }
}
