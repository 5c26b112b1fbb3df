package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.RunFacts;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClockRulesTest {
  private static final long LASTS = Long.MAX_VALUE;
  private static final List<String> HOSTS = List.of("a", "b", "c");

  private LedgerState state = new LedgerState(new MemoryTable());

  @BeforeEach
  void start() {
    commit(new Command.StartRun("r", null, HOSTS, List.of(), 1, true, null, 5_000L, ""));
  }

  @Test
  void aRunFromAnOlderLogTakesClocksToAgree() {
    commit(new Command.StartRun("old", null, HOSTS, List.of(), 1));
    commit(new Command.ReportClock("old", "a", List.of(), new Breach(1, LASTS, "set"), 1, null));

    assertThat(state.run("old").facts().clocks()).isEqualTo(Clocks.EXACT);
    assertThat(facts().clocks()).isEqualTo(new Clocks(5_000, List.of()));
  }

  @Test
  void replayingAnOlderLogAddsNoHostThatItsSnapshotLacks() {
    commit(new Command.RegisterHost("gone"));
    commit(new Command.StartRun("old", null, List.of(), List.of(), 1));
    commit(new Command.StartRun("new", null, List.of(), List.of(), 1, false, null, 0L, ""));
    commit(new Command.RetireHost("gone", 0, null, false));

    assertThat(state.coveredHosts("old")).isNull();
    assertThat(state.coveredHosts("new")).containsExactly("gone");
  }

  @Test
  void theBreachesOfManyHostsAreOneUntilTheLastHasEnded() {
    report("a", 1, 100, LASTS);
    long version = facts().version();
    report("b", 2, 120, LASTS);
    report("a", 1, 100, 200);
    assertThat(facts().version()).isEqualTo(version);

    report("b", 2, 120, 210);
    assertThat(facts().clocks().breaches()).containsExactly(new Breach(100, 210, "of a"));
  }

  @Test
  void anEndThatIsCommittedTwiceDoesNotEndTheNextBreach() {
    report("a", 1, 100, LASTS);
    report("a", 1, 100, 200);
    report("a", 2, 100, LASTS);
    report("a", 1, 100, 200);

    assertThat(facts().clocks().breaches()).containsExactly(new Breach(100, LASTS, "of a"));
  }

  @Test
  void aClockThatKeepsFailingTakesBoundedRoomAndLosesNoStretch() {
    for (int id = 1; id <= 500; id++) {
      report("a", id, 100L * id, LASTS);
      report("a", id, 100L * id, 100L * id + 10);
    }

    assertThat(facts().clocks().breaches()).hasSizeLessThan(100);
    for (int id = 1; id <= 500; id++) {
      assertThat(facts().clocks().breachesIn(100L * id, 100L * id)).hasSize(1);
    }
  }

  @Test
  void hostsThatWereComparedByWayOfAThirdAreAccountedFor() {
    finishWith(List.of(List.of(1L), List.of(2L), List.of(1L, 2L)));

    assertThat(facts().clocks().breaches()).isEmpty();
  }

  @Test
  void hostsThatWereNeverComparedAreABreachOfTheWholeRun() {
    finishWith(List.of(List.of(1L), List.of(2L), List.of(1L, 3L)));

    String cause = "the clock of host \"b\" was never compared with that of host \"a\"";
    assertThat(facts().clocks().breaches())
        .containsExactly(new Breach(-Clocks.FOREVER, LASTS, cause));
  }

  @Test
  void jumpsTakeBoundedRoomAndNoneIsLostOrCountedTwice() {
    for (long at = 100; at <= 50_000; at += 100) {
      var jump = new ClockJump(new Breach(at, at + 10, "set"), 3, List.of(7L));
      commit(new Command.ReportClock("r", "a", List.of(), null, 0, jump));
      commit(new Command.ReportClock("r", "a", List.of(), null, 0, jump));
    }

    assertThat(facts().clocks().jumps()).hasSizeLessThan(100);
    assertThat(facts().clocks().latest(0, 60_000, Clocks.Distance.SAME_HOST)).isEqualTo(61_500);
  }

  private void finishWith(List<List<Long>> references) {
    commit(new Command.FinishRun("r", null, List.of(), 2));
    for (int i = 0; i < HOSTS.size(); i++) {
      assertThat(facts().clocks().breaches()).isEmpty();
      commit(new Command.ReportClock("r", HOSTS.get(i), references.get(i), null, 0, null));
      commit(new Command.ListHistories("r", HOSTS.get(i), List.of(), true));
    }
  }

  private void report(String host, long id, long from, long to) {
    commit(
        new Command.ReportClock(
            "r", host, List.of(), new Breach(from, to, "of " + host), id, null));
  }

  private RunFacts facts() {
    return state.run("r").facts();
  }

  /** Each command goes through the log's form, and the state through a snapshot's. */
  private void commit(Command command) {
    Command logged = Codec.decode(Codec.encode(command), Command.class);
    assertThat(state.apply(UUID.randomUUID(), logged)).isEmpty();
    byte[] saved = state.saveCatalog();
    state = new LedgerState(new MemoryTable());
    state.restore(saved, () -> {});
  }
}
