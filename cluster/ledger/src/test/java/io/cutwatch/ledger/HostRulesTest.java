package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Several spools under the one name "h". */
class HostRulesTest {
  private static final String RUN = "r";

  private final LedgerState state = new LedgerState(new MemoryTable());

  @Test
  void aSpoolSpeaksOnlyForItselfAndItsEarlierIds() {
    register(1);
    start(RUN);
    register(2);
    finish();
    commit(new Command.ListHistories(RUN, "h", 2, List.of(), true, List.of()));
    commit(new Command.RetireHost("h", 2, List.of(RUN), false));
    commit(new Command.ListHistories(RUN, "h", List.of(), true));
    assertThat(awaited()).containsExactly(1L);

    register(3, 1L);
    commit(new Command.ListHistories(RUN, "h", 3, List.of(), true, List.of()));
    assertThat(state.run(RUN).facts().unconfirmedHosts()).isEmpty();
    assertThat(state.hosts()).containsExactly(new HostId("h", 3));
  }

  @Test
  void aLateRetirementExcusesNeitherASuccessorNorARunThatItDoesNotName() {
    register(1);
    start(RUN);
    commit(new Command.RetireHost("h", 1, List.of("earlier"), false));
    assertThat(awaited()).containsExactly(1L);

    register(2, 1L);
    commit(new Command.RetireHost("h", 1, List.of(RUN), false));
    assertThat(awaited()).containsExactly(2L);
    assertThat(state.hosts()).containsExactly(new HostId("h", 2));
  }

  @Test
  void aNamedHostIsEverySpoolKnownUnderTheNameOrElseAny() {
    register(1);
    commit(new Command.StartRun(RUN, null, List.of("h"), List.of(), 1, true, null));
    register(2);
    assertThat(awaited()).containsExactly(1L, 2L);

    commit(new Command.RetireHost("h", 2, List.of(RUN), false));
    commit(new Command.RetireHost("h", 1, List.of(RUN), false));
    finish();
    assertThat(awaited()).containsExactly(HostId.UNKNOWN_SPOOL);
    register(3);
    assertThat(awaited()).containsExactly(3L);
  }

  @Test
  void forgettingSparesASpoolThatIsConnected() {
    register(1);
    register(2);
    commit(new Command.ForgetHost("h", List.of(2L)));
    assertThat(state.hosts()).containsExactly(new HostId("h", 2));
    assertThatThrownBy(() -> commit(new Command.ForgetHost("h", List.of(2L))))
        .hasMessageContaining("is connected");
  }

  @Test
  void aDoubtIsAGapOnlyWhereTheListIsStillAwaited() {
    register(1);
    start(RUN);
    finish();
    commit(new Command.ListHistories(RUN, "h", 1, List.of(), true, List.of()));
    start("live");

    commit(new Command.DoubtList(null, "h", 1, "deleted", Map.of()));
    commit(new Command.DoubtList("live", "h", 1, "deleted", Map.of()));

    assertThat(state.run(RUN).facts().losses()).isEmpty();
    assertThat(state.run("live").facts().losses())
        .extracting(RunFacts.Loss::cause)
        .containsExactly("deleted");
  }

  /** Release 0.3.0 wrote both: a live run that waits for "h", and then that host's retirement. */
  @Test
  void versionFiveOpensAndReplaysWithItsHosts() throws IOException {
    state.restore(resource("/hosts-5.bin"), () -> {});
    state.restore(state.saveCatalog(), () -> {});
    assertThat(state.hosts()).containsExactly(HostId.named("h"));
    register(1);
    assertThat(awaited()).containsExactly(HostId.UNKNOWN_SPOOL, 1L);
    register(2, HostId.UNKNOWN_SPOOL);
    assertThat(awaited()).containsExactly(1L, 2L);

    state.restore(resource("/hosts-5.bin"), () -> {});
    commit(Codec.decode(resource("/retire-5.bin"), Command.class));
    assertThat(state.hosts()).isEmpty();
    assertThat(awaited()).isEmpty();
  }

  private byte[] resource(String name) throws IOException {
    try (InputStream in = getClass().getResourceAsStream(name)) {
      return in.readAllBytes();
    }
  }

  private void register(long spool, Long... earlier) {
    commit(new Command.RegisterHost("h", spool, List.of(earlier)));
  }

  private void start(String run) {
    commit(new Command.StartRun(run, null, List.of(), List.of(), 1));
  }

  private void finish() {
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
  }

  private List<Long> awaited() {
    return state.awaitedHosts(RUN).stream().map(HostId::spool).toList();
  }

  private void commit(Command command) {
    Command stored = Codec.decode(Codec.encode(command), Command.class);
    assertThat(state.apply(UUID.randomUUID(), stored)).isEmpty();
  }

  @Test
  void aSavedCatalogKeepsEachHostInItsProject() {
    var first = new LedgerState(new MemoryTable());
    first.apply(UUID.randomUUID(), new Command.RegisterHost("pay/h", 1, List.of(), "pay"));
    first.apply(UUID.randomUUID(), new Command.RegisterHost("pay/other", 2, List.of()));
    var restored = new LedgerState(new MemoryTable());
    restored.restore(first.saveCatalog(), () -> {});

    for (String project : List.of("pay", "")) {
      restored.apply(
          UUID.randomUUID(),
          new Command.StartRun(
              "in " + project, null, List.of(), List.of(), 1, false, null, 0L, project, null));
    }

    assertThat(restored.awaitedHosts("in pay")).containsExactly(new HostId("pay/h", 1));
    assertThat(restored.awaitedHosts("in ")).containsExactly(new HostId("pay/other", 2));
    assertThat(restored.apply(UUID.randomUUID(), new Command.RegisterHost("pay/h", 3, List.of(1L))))
        .hasValue("host \"pay/h\" belongs to project pay");
  }
}
