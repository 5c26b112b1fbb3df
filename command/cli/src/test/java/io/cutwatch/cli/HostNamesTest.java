package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each process takes its names from a file, so nothing asks the network. */
@Timeout(120)
class HostNamesTest {
  private static final String HOSTS_FILE = "jdk.net.hosts.file";

  @TempDir Path directory;

  /** The systemd unit does not restart a node after status 2. */
  @Test
  void aNameThatDoesNotResolveYetIsNoBadInput() throws Exception {
    assertThat(node("", "db1:7400").expect(4).err()).contains("cannot listen on db1:7400");
  }

  @Test
  void aNodeWhoseNameIsLoopbackOnlyToItselfSaysSo() throws Exception {
    Outcome refused = node("127.0.1.1 db1\n0.0.0.0 db2\n", "db1:7400,db2:7410");

    assertThat(refused.expect(2).err()).contains("127.0.1.1", "--advertise");
  }

  @Test
  void aNameThatHasMovedIsSoonLookedUpAgain() throws Exception {
    Outcome second = withHosts("127.0.0.2 db\n", Running.java(Mover.class));

    assertThat(second.out().strip()).isEqualTo("127.0.0.3");
  }

  private Outcome node(String hosts, String peers) throws Exception {
    Path credential = Path.of("../../testing/credentials/ours.p12").toAbsolutePath();
    String[] words =
        Outcome.words(
            "node",
            "--dir",
            directory.resolve("node"),
            "--listen",
            "db1:7400",
            "--peers",
            peers,
            "--credential",
            credential);
    return withHosts(hosts, Running.java(Main.class, words));
  }

  private Outcome withHosts(String hosts, List<String> command) throws Exception {
    command.add(1, "-D" + HOSTS_FILE + "=" + Files.writeString(directory.resolve("hosts"), hosts));
    return Running.toEnd(new ProcessBuilder(command), directory);
  }

  static final class Mover {
    private Mover() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Lifetime.begin();
      InetAddress.getByName("db");
      Files.writeString(Path.of(System.getProperty(HOSTS_FILE)), "127.0.0.3 db\n");
      Thread.sleep(1_500);
      System.out.println(InetAddress.getByName("db").getHostAddress());
    }
  }
}
