package io.cutwatch.probe.spool;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cutwatch.probe.Flag;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/** A record is in the spool before any thread's stamp shows its effect. */
@JCStressTest
@Outcome(
    id = {"0, (0|1|11)", "1, (1|11)", "11, 11"},
    expect = ACCEPTABLE,
    desc = "The records have reached the stamp.")
@Outcome(expect = FORBIDDEN)
@State
public class RecordBeforeStamp {
  private final SmallSpool spool = new SmallSpool();
  private final Flag flag = spool.probe.flag("x");
  private final byte[] news = SmallSpool.stamp(SmallSpool.PEER, 10);

  @Actor
  public void writer() {
    flag.set(true);
    spool.probe.accept(news);
  }

  @Actor
  public void sender(II_Result result) {
    result.r1 = spool.shownTime();
    result.r2 = spool.recordedTime();
  }
}
