package io.cutwatch.audit;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Two processes that no watch is about, and that talk a lot, until a byte comes on stdin. */
public final class Din {
  private static final int MESSAGES_PER_MILLISECOND = 800;

  private Din() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    try (Probe x = Probe.open("din-x");
        Probe y = Probe.open("din-y")) {
      Probe[] pair = {x, y};
      // A message that carries no news of a flag is not recorded.
      Flag[] flags = {x.flag("din"), y.flag("din")};
      ByteBuffer stamp = ByteBuffer.allocate(1024);
      ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
      while (System.in.available() == 0 && parent.isAlive()) {
        for (int i = 0; i < MESSAGES_PER_MILLISECOND; i++) {
          flags[i % 2].set(i % 4 < 2);
          pair[i % 2].stamp(stamp.clear());
          pair[1 - i % 2].accept(stamp.flip());
        }
        Thread.sleep(1);
      }
    }
  }
}
