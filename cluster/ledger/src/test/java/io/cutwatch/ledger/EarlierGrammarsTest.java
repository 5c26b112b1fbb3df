package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An old log replays to the state that its own release had. */
class EarlierGrammarsTest {
  private record Entry(Command command) {}

  private final LedgerState state = new LedgerState(new MemoryTable());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f@a WITHIN 1h",
        "f@a WITHIN 1 H ",
        "f@a FOR 1s",
        "f@a WHILE ALIVE",
        "AT LEAST 2 f@*",
        "f[$x]@a AND f[$y]@b AND $x != $y",
        "f@$a AND $a IN w-*"
      })
  void aConditionThatWasTooNewStaysRefused(String condition) {
    List<WatchSpec> refused = List.of(new WatchSpec("w", condition, null));
    List<WatchSpec> accepted = List.of(new WatchSpec("w", "f@h WITHIN 60m", null));
    for (byte version = Version3.NUMBER; version <= 4; version++) {
      String run = "run" + version;
      assertThat(replay(version, start(run, refused))).isPresent();
      assertThat(replay(version, start(run, List.of()))).isEmpty();
      assertThat(replay(version, new Command.AddWatches(run, refused))).isPresent();
      assertThat(replay(version, new Command.AddWatches(run, accepted))).isEmpty();
      assertThat(state.run(run).watches()).extracting(RunWatch::spec).isEqualTo(accepted);
    }
    assertThat(replay((byte) 5, start("later", refused))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TWICE f@*",
        "ONCE f@p",
        "ONCE (f@p AND g@q)",
        "AT LEAST 2 HOLDS f@*",
        "AT MOST 1 f@*",
        "g@a > 1",
        "f[1,2]@a",
        "f[$x,2]@a",
        "f[$x]@a AND $x IN k*",
        "f[$x]@a AND $x != k",
        "f[$x]@a AND $x < 3",
        "f[$x]@a AND f[$y]@b AND $x != $y - 0"
      })
  void soDoesOneThatWasTooNewForVersion6(String condition) {
    List<WatchSpec> refused = List.of(new WatchSpec("refused", condition, null));
    String old = "f[\"1,\\\"+2\"]@$p AND AT LEAST 2 g[$k]@* AND $k != $p AND $p IN -* FOR 1h";
    List<WatchSpec> accepted = List.of(new WatchSpec("w", old, null));
    byte version = 6;

    assertThat(replay(version, start("run", refused))).isPresent();
    assertThat(replay(version, start("run", List.of()))).isEmpty();
    assertThat(
            replay(version, new Command.IfRoom(new Command.AddWatches("run", refused), 0, 0, null)))
        .isPresent();
    assertThat(replay(version, new Command.AddWatches("run", accepted))).isEmpty();

    assertThat(state.run("run").watch("w").id()).isEqualTo(1);
    assertThat(replay((byte) 7, start("later", refused))).isEmpty();
  }

  private static Command start(String run, List<WatchSpec> watches) {
    return new Command.StartRun(run, null, List.of(), watches, 1, false, null);
  }

  private Optional<String> replay(byte version, Command command) {
    byte[] logged = Codec.encode(new Entry(command));
    logged[0] = version;
    return state.apply(UUID.randomUUID(), Codec.decode(logged, Entry.class).command());
  }
}
