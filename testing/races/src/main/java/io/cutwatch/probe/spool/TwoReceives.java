package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.III_Result;

/** Receives have one order, and each stamp's check is for the time that it shows. */
@JCStressTest
@Outcome(
    id = {"(11|21), 21, 21", "22, (21|22), 22"},
    expect = ACCEPTABLE,
    desc = "One receive came first.")
@Outcome(expect = FORBIDDEN)
@State
public class TwoReceives {
  private final SmallSpool spool = new SmallSpool();
  private final byte[] earlier = SmallSpool.stamp(SmallSpool.PEER, 10);
  private final byte[] later = SmallSpool.stamp(SmallSpool.OTHER_PEER, 20);

  @Actor
  public void first(III_Result result) {
    spool.probe.accept(earlier);
    result.r1 = spool.shownTime();
  }

  @Actor
  public void second(III_Result result) {
    spool.probe.accept(later);
    result.r2 = spool.shownTime();
  }

  @Arbiter
  public void history(III_Result result) {
    result.r3 = spool.savedTime();
  }
}
