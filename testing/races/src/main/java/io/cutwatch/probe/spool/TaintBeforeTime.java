package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cutwatch.history.HistoryFormat;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/** No stamp shows the time of a damaged receive without its taint. */
@JCStressTest
@Outcome(id = "0", expect = ACCEPTABLE, desc = "Before the damage.")
@Outcome(id = "3", expect = ACCEPTABLE, desc = "Time 1, tainted.")
@Outcome(expect = FORBIDDEN)
@State
public class TaintBeforeTime {
  private final SmallSpool spool = new SmallSpool();

  @Actor
  public void receiver() {
    spool.probe.accept(new byte[1]);
  }

  @Actor
  public void sender(I_Result result) {
    result.r1 = spool.probe.stamp()[HistoryFormat.ID_BYTES];
  }
}
