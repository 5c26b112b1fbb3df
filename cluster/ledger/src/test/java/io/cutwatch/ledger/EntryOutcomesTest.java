package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.KnownBindings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entry means the same in every release, and cannot stop the ledger. */
class EntryOutcomesTest {
  private static final String RUN = "r";
  private static final Command FINISH = new Command.FinishRun(RUN, List.of("a"), List.of(), 2);

  private final LedgerState state = new LedgerState(new MemoryTable());

  @BeforeEach
  void startWithNoRoster() {
    var watch = new WatchSpec("w", "f[$key]@a", null).expecting(null, List.of(Map.of("key", "1")));
    assertThat(apply(new Command.StartRun(RUN, null, List.of(), List.of(watch), 1))).isEmpty();
  }

  @Test
  void findingsForAWatchOfAnotherNameAreRefused() {
    apply(FINISH);
    var conclusion = new Conclusion("other", state.factsVersion(RUN), List.of(), List.of());

    assertThat(add(Encoded.of(Findings.of("other", 1, 2, true))))
        .contains("watch 1 is \"w\", not \"other\"");
    assertThat(apply(new Command.Conclude(RUN, 1, conclusion))).isPresent();

    assertThat(watch().detections()).isZero();
    assertThat(watch().conclusion()).isNull();
  }

  @Test
  void theCheckersWordOnWhatIsKnownStands() {
    add(Encoded.of(Findings.of("w", 1, 2, true), false));
    assertThat(watch().knownDetections()).isZero();

    add(Encoded.of(Findings.of("w", 2, 2, true), true));
    assertThat(watch().knownDetections()).isEqualTo(1);
  }

  @Test
  void anEarlierReleasesDetectionIsHeldAgainstTheListAndRefusedIfThatFails() {
    byte[] stored = Encoded.of(Findings.of("w", 1, 2, true)).bytes();

    assertThat(add(new Encoded("cut short", Arrays.copyOf(stored, 20)))).isPresent();
    assertThat(add(new Encoded("whole", stored))).isEmpty();

    assertThat(watch().detections()).isEqualTo(1);
    assertThat(watch().knownDetections()).isEqualTo(1);
  }

  /** Another node may have its snapshot from after the entry. */
  @Test
  void itIsKnownByTheRuleOfThatRelease() {
    var spec =
        new WatchSpec("two", "f@$p AND f@$other AND $p IN prod-*", null)
            .expecting(null, List.of(Map.of("other", "prod-*")));
    apply(new Command.AddWatches(RUN, List.of(spec)));
    Detection made = Findings.of("two", 1, 2, true);
    var bindings = Map.of("p", "prod-1", "other", "test-1");
    var found = new Detection("two", "i", bindings, made.cut(), null, true, List.of());
    assertThat(KnownBindings.of(spec).test(found)).isFalse();

    apply(new Command.RecordDetections(RUN, 2, List.of(undecided(found))));

    assertThat(state.run(RUN).watch("two").knownDetections()).isEqualTo(1);
  }

  @Test
  void itAddsNoGapAfterNeverHeld() {
    apply(FINISH);
    apply(new Command.Conclude(RUN, 1, withoutGaps()));

    add(undecided(Findings.of("w", 1, 2, true)));

    assertThat(watch().conclusion().gaps()).isEmpty();
  }

  @Test
  void anEarlierReleasesConclusionCountsThoughItsCheckerHadNotHeardOfARearming() {
    apply(new Command.RearmWatch(RUN, "w", 5, 5L));
    apply(FINISH);
    apply(new Command.Conclude(RUN, 2, withoutGaps()));

    apply(new Command.Conclude(RUN, 1, withoutGaps()));
    assertThat(watch().conclusion()).isNull();

    apply(new Command.Conclude(RUN, 1, withoutGaps(), /* ofVersion8= */ false));
    assertThat(watch().conclusion()).isNotNull();
  }

  @Test
  void vettedWatchesAreNotParsedAgain() {
    assertThat(apply(new Command.Vetted(adding("of another grammar"), Long.MAX_VALUE))).isEmpty();
    assertThat(apply(new Command.Vetted(FINISH, 2L))).isEmpty();
  }

  @Test
  void aRosterAndAWatchThatWereVettedApartDoNotMeet() {
    apply(new Command.Vetted(adding("g@a"), Long.MAX_VALUE));
    assertThat(apply(new Command.Vetted(FINISH, 1L))).contains(Refusals.OVERTAKEN);

    apply(new Command.Vetted(FINISH, 2L));
    assertThat(apply(new Command.Vetted(adding("h@a"), Long.MAX_VALUE)))
        .contains(Refusals.OVERTAKEN);
    assertThat(apply(new Command.Vetted(adding("h@a"), null))).isEmpty();
  }

  private Conclusion withoutGaps() {
    return new Conclusion("w", state.factsVersion(RUN), List.of(), List.of());
  }

  private static Encoded undecided(Detection found) {
    return new Encoded(found.instance(), Encoded.of(found).bytes());
  }

  private static Command adding(String condition) {
    return new Command.AddWatches(RUN, List.of(new WatchSpec(condition, condition, null)));
  }

  private RunWatch watch() {
    return state.run(RUN).watch("w");
  }

  private Optional<String> add(Encoded found) {
    return apply(new Command.RecordDetections(RUN, 1, List.of(found)));
  }

  private Optional<String> apply(Command command) {
    return state.apply(UUID.randomUUID(), command);
  }
}
