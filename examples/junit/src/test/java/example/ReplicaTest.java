package example;

import io.cutwatch.api.Verdict;
import io.cutwatch.junit.ProbeFor;
import io.cutwatch.junit.Watch;
import io.cutwatch.probe.Probe;
import org.junit.jupiter.api.Test;

class ReplicaTest {
  @Test
  @Watch(name = "split-brain", condition = "leader@a AND leader@b")
  void aHandoverIsSafe(@ProbeFor("a") Probe a, @ProbeFor("b") Probe b) {
    Replica first = new Replica(a);
    first.lead();
    new Replica(b).succeed(first.stepDown());
  }

  @Test
  @Watch(name = "split-brain", condition = "leader@a AND leader@b", expect = Verdict.DETECTED)
  void aTakeoverWithNoWordFromTheLeaderIsNot(@ProbeFor("a") Probe a, @ProbeFor("b") Probe b) {
    Replica first = new Replica(a);
    first.lead();
    first.stepDown();
    new Replica(b).lead();
  }
}
