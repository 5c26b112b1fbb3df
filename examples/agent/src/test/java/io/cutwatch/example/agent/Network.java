package io.cutwatch.example.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Network namespaces on one bridge, which reaches nothing else. Host 0 has the bridge. Each lasts
 * as long as a process that waits for this one's end.
 */
final class Network implements AutoCloseable {
  private final List<Process> holders = new ArrayList<>();

  Network(int hosts) throws IOException, InterruptedException {
    for (int host = 0; host <= hosts; host++) {
      Process holder =
          new ProcessBuilder("unshare", "--net", "sh", "-c", "echo made; exec cat").start();
      holders.add(holder);
      assertThat(holder.inputReader().readLine()).as("a new namespace").isEqualTo("made");
      if (host == 0) {
        ip(0, "link add eth0 type bridge");
      } else {
        ip(0, "link add to%d type veth peer name eth0 netns %d".formatted(host, holder.pid()));
        ip(0, "link set to%d master eth0 up".formatted(host));
      }
      ip(host, "address add " + address(host) + "/24 dev eth0");
      ip(host, "link set eth0 up");
      ip(host, "link set lo up");
    }
  }

  static String address(int host) {
    return "192.168.77." + (10 + host);
  }

  /** Its process is the command's own, and so the one to signal. */
  ProcessBuilder on(int host, List<String> command) {
    var words =
        new ArrayList<>(List.of("nsenter", "--net", "--target", "" + holders.get(host).pid()));
    words.addAll(command);
    return new ProcessBuilder(words);
  }

  private void ip(int host, String arguments) throws IOException, InterruptedException {
    Outcome.require(on(host, List.of(("ip " + arguments).split(" "))));
  }

  @Override
  public void close() {
    holders.forEach(Process::destroyForcibly);
  }
}
