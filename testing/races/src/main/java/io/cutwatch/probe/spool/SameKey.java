package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.III_Result;

/** Of two threads that raise one key or one flag, exactly one makes an event. */
@JCStressTest
@Outcome(
    id = "2, 2, 3",
    expect = ACCEPTABLE,
    desc = "Two raises, which both stamps follow, and then a lowering.")
@Outcome(expect = FORBIDDEN)
@State
public class SameKey {
  private final SmallSpool spool = new SmallSpool();
  private final KeyedFlag lock = spool.probe.keyedFlag("lock");
  private final Flag flag = spool.probe.flag("x");

  @Actor
  public void first(III_Result result) {
    lock.set("key", true);
    flag.set(true);
    result.r1 = spool.shownTime();
  }

  @Actor
  public void second(III_Result result) {
    lock.set("key", true);
    flag.set(true);
    result.r2 = spool.shownTime();
  }

  @Arbiter
  public void history(III_Result result) {
    lock.set("key", false);
    lock.set("key", false);
    result.r3 = spool.savedTime();
  }
}
