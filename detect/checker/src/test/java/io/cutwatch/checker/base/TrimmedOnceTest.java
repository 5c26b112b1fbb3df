package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A first rise is in a base's cut, and a matcher starts there. */
class TrimmedOnceTest extends ScriptedBases {
  private static final String UNPAID = "shipping[$o]@depot AND NOT ONCE paid[$o]@billing";

  private final ScriptedProbe billing = openLive("billing");
  private final ScriptedProbe depot = openLive("depot");

  private Base payRestartAndTrim() {
    depot.probe().keyedFlag("shipping");
    billing.probe().keyedFlag("paid").mark("7");
    billing.restart();
    blink(billing, "busy", 1);
    depot.probe().accept(billing.probe().stamp());
    blink(depot, "busy", 1);
    billing.probe().accept(depot.probe().stamp());
    blink(billing, "busy", 1);
    return trim();
  }

  private void shipBothAndFinish() {
    depot.probe().keyedFlag("shipping").mark("7");
    depot.probe().keyedFlag("shipping").mark("8");
    finish();
  }

  @Test
  void itStillRulesAMatchOut() {
    add(new WatchSpec("w", UNPAID, null));
    assertThat(payRestartAndTrim().cutoff(billing.id()).position()).isGreaterThan(2);
    shipBothAndFinish();

    assertThat(detections).map(Detection::bindings).containsExactly(Map.of("o", "8"));
    assertThat(conclusions).isNotEmpty().flatMap(Conclusion::gaps).isEmpty();
  }

  @Test
  void itStillMatchesAProcessThatHasHeardNothing() {
    add(new WatchSpec("w", "ONCE paid[$o]@$a AND ONCE paid[$o]@$b", null));
    payRestartAndTrim();
    openLive("billing").probe().keyedFlag("paid").mark("7");
    finish();

    assertThat(detections).hasSize(1);
    assertThat(conclusions).isNotEmpty().flatMap(Conclusion::gaps).isEmpty();
  }

  @Test
  void aWatchThatCameTooLateForItHasAGapWhateverItsSince() {
    add(new WatchSpec("w", "busy@billing AND busy@depot AND shipping[1]@depot", null));
    payRestartAndTrim();
    add(new WatchSpec("w", UNPAID, 1L));
    depot.setWall(1_000);
    billing.setWall(1_000);
    shipBothAndFinish();

    assertThat(detections).isEmpty();
    assertThat(conclusions).flatMap(Conclusion::gaps).isNotEmpty();
  }

  @Test
  void aGroupKeepsItFromBeingTrimmed() {
    add(
        new WatchSpec(
            "w", "shipping[$o]@depot AND ONCE (paid[$o]@billing AND NOT busy@depot)", null));
    assertThat(payRestartAndTrim().cutoff(billing.id()).position()).isZero();
    shipBothAndFinish();

    assertThat(detections).map(Detection::bindings).containsExactly(Map.of("o", "7"));
  }
}
