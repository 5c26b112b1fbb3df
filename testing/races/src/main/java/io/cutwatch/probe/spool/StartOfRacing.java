package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cutwatch.probe.KeyedFlag;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.III_Result;

/** Calls that overlap the change from the lock to the sequencer are recorded once, and shown. */
@JCStressTest
@Outcome(
    id = {"(2|3), 3, 3", "3, (1|2|3), 3"},
    expect = ACCEPTABLE,
    desc = "Three events.")
@Outcome(expect = FORBIDDEN)
@State
public class StartOfRacing {
  private final SmallSpool spool = new SmallSpool(false);
  private final KeyedFlag lock = spool.probe.keyedFlag("lock");

  @Actor
  public void caller(III_Result result) {
    lock.set(1, true);
    lock.set(1, false);
    result.r1 = spool.shownTime();
  }

  @Actor
  public void changer(III_Result result) {
    spool.probe.startRacing();
    lock.set(2, true);
    result.r2 = spool.shownTime();
  }

  @Arbiter
  public void history(III_Result result) {
    result.r3 = spool.savedTime();
  }
}
