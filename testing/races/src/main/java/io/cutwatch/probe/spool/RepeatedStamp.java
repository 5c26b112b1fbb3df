package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.III_Result;

/**
 * A receive that is skipped as a repeat has its effect on that thread's next stamp all the same.
 */
@JCStressTest
@Outcome(id = "11, 11, 11", expect = ACCEPTABLE, desc = "One record, which both stamps follow.")
@Outcome(expect = FORBIDDEN)
@State
public class RepeatedStamp {
  private final SmallSpool spool = new SmallSpool();
  private final byte[] news = SmallSpool.stamp(SmallSpool.PEER, 10);

  @Actor
  public void first(III_Result result) {
    spool.probe.accept(news);
    result.r1 = spool.shownTime();
  }

  @Actor
  public void second(III_Result result) {
    spool.probe.accept(news);
    result.r2 = spool.shownTime();
  }

  @Arbiter
  public void history(III_Result result) {
    result.r3 = spool.savedTime();
  }
}
