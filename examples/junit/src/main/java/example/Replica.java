package example;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;

/** A replica whose only message is the stamp that it sends as it steps down. */
public final class Replica {
  private final Probe probe;
  private final Flag leader;

  public Replica(Probe probe) {
    this.probe = probe;
    this.leader = probe.flag("leader");
  }

  public void lead() {
    leader.set(true);
  }

  public byte[] stepDown() {
    leader.set(false);
    return probe.stamp();
  }

  public void succeed(byte[] farewell) {
    probe.accept(farewell);
    lead();
  }
}
