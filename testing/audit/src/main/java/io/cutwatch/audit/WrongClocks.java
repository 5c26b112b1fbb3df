package io.cutwatch.audit;

import java.io.IOException;
import java.util.List;

/** Gives each node a wall clock of its own: an hour slow, right, or an hour fast. */
final class WrongClocks {
  private static final List<String> OFFSETS = List.of("-1h", "+0", "+1h");

  private WrongClocks() {}

  static void set(Stage stage) throws IOException, InterruptedException {
    // The command would stand between a node and its signals, so only its library is used.
    String library = Shell.run("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").strip();
    int turn = stage.random.nextInt(OFFSETS.size());
    for (Server node : stage.cluster.everyNode()) {
      node.runUnder(
          List.of(
              "env",
              "LD_PRELOAD=" + library,
              "FAKETIME=" + OFFSETS.get(turn++ % OFFSETS.size()),
              "FAKETIME_DONT_FAKE_MONOTONIC=1",
              "FAKETIME_FORCE_MONOTONIC_FIX=0",
              "NO_FAKE_STAT=1"));
    }
  }
}
