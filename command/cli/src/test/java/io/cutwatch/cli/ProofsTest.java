package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Recheck;
import io.cutwatch.api.Reported;
import io.cutwatch.model.Detection;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verification.Outcome;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProofsTest {
  private static final List<Recheck> KEPT =
      List.of(
          new Recheck(1, 0, "verified", "all is well"),
          new Recheck(3, 0, "refuted", "a wrong clock"));
  private static final List<Reported> DETECTIONS =
      LongStream.rangeClosed(1, 4)
          .mapToObj(
              number ->
                  new Reported(
                      number,
                      new Detection("removed", "", Map.of(), List.of(), null, null, List.of())))
          .toList();

  @Test
  void whatCannotBeRecheckedHasTheResultInItsEvidence() {
    List<Verification> results = new Proofs(withOneRecheckInAPage(), "r").verify(DETECTIONS);

    assertThat(results)
        .extracting(Verification::outcome)
        .containsExactly(Outcome.VERIFIED, Outcome.UNPROVEN, Outcome.REFUTED, Outcome.UNPROVEN);
    assertThat(results.get(0).reason()).contains("before its history was trimmed: all is well");
  }

  private static Debugger withOneRecheckInAPage() {
    return (Debugger)
        Proxy.newProxyInstance(
            ProofsTest.class.getClassLoader(),
            new Class<?>[] {Debugger.class},
            (self, method, args) ->
                method.getName().equals("rechecks")
                    ? KEPT.stream()
                        .filter(kept -> kept.sequence() > (long) args[1])
                        .limit(1)
                        .toList()
                    : List.of());
  }
}
