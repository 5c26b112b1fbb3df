package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cutwatch.probe.KeyedFlag;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/** At any instant, as at a kill, the published records are whole and the saved state is theirs. */
@JCStressTest
@Outcome(
    id = "(0|1|11|12), (-2|0|1|11|12)",
    expect = ACCEPTABLE,
    desc = "Some of the calls, each in full.")
@Outcome(expect = FORBIDDEN)
@State
public class BytesAndStateBeforeCommit {
  private final SmallSpool spool = new SmallSpool();
  private final KeyedFlag lock = spool.probe.keyedFlag("lock");
  private final byte[] news = SmallSpool.stamp(SmallSpool.PEER, 10);

  @Actor
  public void writer() {
    lock.set(300, true);
    spool.probe.accept(news);
    lock.set(300, false, "a note");
  }

  @Actor
  public void reader(II_Result result) {
    result.r1 = spool.recordedTime();
    result.r2 = spool.savedTime();
  }
}
