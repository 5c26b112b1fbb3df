package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cutwatch.probe.KeyedFlag;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/** No key is lost or doubled while threads take and free cells, and the table is replaced. */
@JCStressTest
@Outcome(id = "10, 16", expect = ACCEPTABLE, desc = "Ten changes leave six keys to lower.")
@Outcome(expect = FORBIDDEN)
@State
public class KeysWhileTheTableGrows {
  private final SmallSpool spool = new SmallSpool();
  private final KeyedFlag lock = spool.probe.keyedFlag("lock");

  @Actor
  public void first() {
    change(0);
  }

  @Actor
  public void second() {
    change(4);
  }

  @Arbiter
  public void history(II_Result result) {
    result.r1 = spool.savedTime();
    for (int key = 0; key < 8; key++) {
      lock.set(key, false);
    }
    result.r2 = spool.savedTime();
  }

  private void change(int firstKey) {
    lock.set(firstKey, true);
    lock.set(firstKey + 1, true);
    lock.set(firstKey, false);
    lock.set(firstKey + 2, true);
    lock.set(firstKey + 3, true);
  }
}
