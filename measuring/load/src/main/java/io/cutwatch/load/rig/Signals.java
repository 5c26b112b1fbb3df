package io.cutwatch.load.rig;

import java.io.IOException;

/** Sends the signals that the JDK cannot. */
final class Signals {
  private Signals() {}

  static void send(String name, long pid) throws IOException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pid).start();
    if (kill.onExit().join().exitValue() != 0) {
      throw new IOException("could not send SIG" + name + " to process " + pid);
    }
  }
}
