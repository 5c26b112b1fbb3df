package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.Patience;
import io.cutwatch.node.checking.WatchSizes;
import io.cutwatch.node.waiting.Threads;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpansionLimitTest {
  private static final List<String> ROSTER = roster(600);

  @Test
  void theLimitCoversAllOpenRunsAndCountsARepeatOnce() {
    Ledger ledger = LocalLedger.inMemory();
    var limit = new ExpansionLimit(ledger::view, 6_000 * WatchSizes.HEAP_BYTES_PER_TERM);
    limit.check("one", ROSTER, watches(10));
    assertThatThrownBy(() -> limit.check("one", ROSTER, watches(11)))
        .hasMessageContainingAll("6600 terms", "the limit is 6000");

    ledger.submit(new Command.StartRun("one", ROSTER, List.of(), watches(10), 1)).join();
    limit.check("one", ROSTER, watches(10));
    limit.check("two", ROSTER, List.of(new WatchSpec("plain", "f@p1 AND f@p2", null)));
    assertThatThrownBy(() -> limit.check("two", ROSTER, watches(1)))
        .hasMessageContaining("other open runs stand for 6000");

    ledger.submit(new Command.DeleteRun("one")).join();
    limit.check("two", ROSTER, watches(10));
  }

  @Test
  void whicheverRequestBringsTheTermsIsRefusedAndChangesNothing(@TempDir Path root) {
    List<String> roster = roster(100_000);
    List<WatchSpec> watches = watches(10_000);
    try (var node = EmbeddedNode.scripted(root, unused -> LocalLedger.inMemory())) {
      node.startRun("roster", new RunStart(roster, List.of(), List.of()));
      node.startRun("watches", RunStart.watching(watches));
      for (Runnable request :
          List.<Runnable>of(
              () -> node.startRun("both", new RunStart(roster, List.of(), watches)),
              () -> node.addWatches("roster", watches),
              () -> node.finishRun("watches", RunFinish.of(roster)))) {
        assertThatThrownBy(request::run)
            .isInstanceOf(BadInputException.class)
            .hasMessageContaining("1000000000 terms");
      }
      assertThat(node.watches("roster")).isEmpty();
      node.deleteRun("roster");
      node.deleteRun("watches");
      assertThat(node.runs()).isEmpty();
    }
  }

  @Test
  void endedArmingsCountTowardsTheLimitUnderARetention() {
    Ledger ledger = LocalLedger.inMemory();
    var limit = new ExpansionLimit(ledger::view, 1_200 * WatchSizes.HEAP_BYTES_PER_TERM);
    ledger.submit(trimmedRun()).join();
    for (long now = 1; now <= 2; now++) {
      limit.checkRearming("one", "w0");
      ledger.submit(new Command.RearmWatch("one", "w0", now, now)).join();
    }
    assertThatThrownBy(() -> limit.checkRearming("one", "w0"))
        .hasMessageContainingAll("1332 terms", "earlier armings count too");
    assertThatThrownBy(() -> limit.check("two", ROSTER, watches(1)))
        .hasMessageContaining("other open runs stand for 1088");
  }

  @Test
  void aRearmingLeavesOtherWatchesTheirCursors() {
    Ledger ledger = LocalLedger.inMemory();
    var limit = new ExpansionLimit(ledger::view, 900 * WatchSizes.HEAP_BYTES_PER_TERM);
    ledger.submit(trimmedRun()).join();
    limit.checkRearming("one", "w0");

    var pair = new WatchSpec("pair", "f@$a AND f@$b", null);
    ledger.submit(new Command.AddWatches("one", List.of(pair))).join();

    assertThatThrownBy(() -> limit.checkRearming("one", "w0")).hasMessageContaining("919 terms");
  }

  @Test
  void globsThatNoIndexNarrowsAreRefusedBeforeTheyReachTheLedger() {
    List<WatchSpec> watches =
        IntStream.range(0, 10_000)
            .mapToObj(
                i ->
                    new WatchSpec(
                        "w" + i,
                        "AT LEAST 2 f@*"
                            + String.join("*", String.valueOf(10_000 + i).split(""))
                            + "*",
                        null))
            .toList();
    assertThatThrownBy(
            () -> Vetting.of(new Command.StartRun("one", roster(100_000), List.of(), watches, 1)))
        .hasMessageContaining("smaller batches");
  }

  @Test
  void ofRequestsThatWereCheckedAtOnceOnlyThoseThatFitTogetherAreAccepted() {
    Ledger ledger = LocalLedger.inMemory();
    var limit = new ExpansionLimit(ledger::view, 6_000 * WatchSizes.HEAP_BYTES_PER_TERM);
    List<Command> checked =
        Stream.of("one", "two", "three")
            .map(
                run ->
                    limit
                        .check(run, ROSTER, watches(5))
                        .takenBy(new Command.StartRun(run, ROSTER, List.of(), watches(5), 1)))
            .map(command -> Codec.decode(Codec.encode(command), Command.class))
            .toList();

    ledger.submit(checked.get(0)).join();
    ledger.submit(checked.get(1)).join();
    assertThatThrownBy(() -> ledger.submit(checked.get(2)).join())
        .hasMessageContaining("has just taken the room");
    assertThat(ledger.view().runs()).hasSize(2);
  }

  @Test
  void aRosterAndWatchesGivenAtOnceDoNotPassTheLimit() {
    Ledger ledger = LocalLedger.inMemory();
    var limit = new ExpansionLimit(ledger::view, 6_000 * WatchSizes.HEAP_BYTES_PER_TERM);
    ledger.submit(new Command.StartRun("r", null, List.of(), List.of(), 1)).join();
    Command add =
        limit.check("r", null, watches(11)).takenBy(new Command.AddWatches("r", watches(11)));
    Command finish =
        limit
            .check("r", ROSTER, List.of())
            .takenBy(new Command.FinishRun("r", ROSTER, List.of(), 2));

    ledger.submit(add).join();
    assertThatThrownBy(() -> ledger.submit(finish).join());
  }

  @Test
  void anOverlongHostNameIsRefusedBeforeItReachesTheLedger(@TempDir Path root) {
    try (var node = EmbeddedNode.scripted(root, unused -> LocalLedger.inMemory())) {
      assertThatThrownBy(() -> node.forgetHost("h".repeat(257)))
          .hasMessage("a host's name has 1 to 256 characters, not 257");
    }
  }

  @Test
  void withoutARetentionEndedArmingsRefuseNeitherARearmingNorALateRoster() {
    Ledger ledger = LocalLedger.inMemory();
    var limit = new ExpansionLimit(ledger::view, 1_200 * WatchSizes.HEAP_BYTES_PER_TERM);
    ledger.submit(new Command.StartRun("known", ROSTER, List.of(), watches(1), 1)).join();
    ledger.submit(new Command.StartRun("late", null, List.of(), watches(1), 1)).join();
    for (long now = 1; now <= 1_000; now++) {
      for (String run : List.of("known", "late")) {
        var rearm = new Command.RearmWatch(run, "w0", now, now);
        ledger.submit(limit.checkRearming(run, "w0").takenBy(rearm)).join();
      }
    }
    assertThat(limit.check("late", ROSTER, List.of()).terms()).isEqualTo(600);
  }

  @Test
  void watchesThatARosterHasOvertakenAreCheckedAgain() {
    Ledger ledger = LocalLedger.inMemory();
    ledger.submit(new Command.StartRun("r", null, List.of(), List.of(), 1)).join();
    List<Command> sent = new ArrayList<>();
    var requests =
        new WatchRequests(
            ledger.view(),
            ledger::view,
            (id, command) -> {
              sent.add(command);
              ledger.submit(new Command.FinishRun("r", ROSTER, List.of(), 2)).join();
              Command stored = Codec.decode(Codec.encode(command), Command.class);
              Threads.await(ledger.submit(id, stored), Patience.PATIENCE);
            });

    requests.add(UUID.randomUUID(), "r", watches(2));

    assertThat(sent).hasSize(2);
    assertThat(ledger.view().termsEverAdded()).isEqualTo(1_200);
    assertThat(ledger.view().run("r").watches()).hasSize(2);
  }

  private static Command trimmedRun() {
    return new Command.StartRun("one", ROSTER, List.of(), watches(1), 1, false, 60_000L);
  }

  private static List<String> roster(int size) {
    return IntStream.range(0, size).mapToObj(i -> "p" + i).toList();
  }

  private static List<WatchSpec> watches(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new WatchSpec("w" + i, "ALL f@* AND g@p" + i % 600, null))
        .toList();
  }
}
