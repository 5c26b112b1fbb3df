package io.cutwatch.audit;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Two processes that no watch is about, and that talk a lot, until a byte comes on stdin. */
public final class Din {
  private Din() {}

  /** All of it happens after the stamp, unless that is empty. */
  static Process start(Stage stage, String name, int messagesPerMillisecond, String stamp)
      throws IOException {
    List<String> arguments = List.of(name, Integer.toString(messagesPerMillisecond), stamp);
    Process din = stage.hosts.get(0).run(Din.class, arguments);
    stage.afterwards(din::destroyForcibly);
    return din;
  }

  static void stop(Process din) throws IOException, InterruptedException {
    din.getOutputStream().write('\n');
    din.getOutputStream().flush();
    din.waitFor();
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    int messagesPerMillisecond = Integer.parseInt(args[1]);
    try (Probe x = Probe.open(args[0] + "-x");
        Probe y = Probe.open(args[0] + "-y")) {
      if (!args[2].isEmpty()) {
        x.acceptText(args[2]);
      }
      Probe[] pair = {x, y};
      // A message that carries no news of a flag is not recorded.
      Flag[] flags = {x.flag("din"), y.flag("din")};
      ByteBuffer stamp = ByteBuffer.allocate(1024);
      ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
      while (System.in.available() == 0 && parent.isAlive()) {
        for (int i = 0; i < messagesPerMillisecond; i++) {
          flags[i % 2].set(i % 4 < 2);
          pair[i % 2].stamp(stamp.clear());
          pair[1 - i % 2].accept(stamp.flip());
        }
        Thread.sleep(1);
      }
    }
  }
}
