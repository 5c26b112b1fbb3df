package io.cutwatch.example.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;

class ZooKeeperIT extends Ensemble {
  private static final Pattern ZXID = Pattern.compile("Zxid: 0x(\\w+)");

  ZooKeeperIT() {
    super("zookeeper");
  }

  @Override
  List<String> install(int host, boolean mustSuspect) throws IOException {
    Path data = Files.createDirectory(directory.resolve("data-" + host));
    Files.writeString(data.resolve("myid"), host + "\n");
    var settings = new ArrayList<>(List.of("tickTime=1000", "initLimit=60", "dataDir=" + data));
    settings.add("syncLimit=" + (mustSuspect ? 10 : 300));
    settings.addAll(List.of("clientPort=2181", "admin.enableServer=false", "forceSync=no"));
    HOSTS.forEach(
        each -> settings.add("server.%d=%s:2888:3888".formatted(each, Network.address(each))));
    Path file = Files.write(data.resolve("zoo.cfg"), settings);
    return List.of("org.apache.zookeeper.server.quorum.QuorumPeerMain", file.toString());
  }

  @Override
  void startClients() throws IOException {
    launch("writer", java(0, List.of(Writer.class.getName())));
  }

  private String status(int host) throws Exception {
    String ask = "exec 3<>/dev/tcp/" + Network.address(host) + "/2181; echo srvr >&3; cat <&3";
    return Outcome.of(network.on(0, List.of("timeout", "5", "bash", "-c", ask))).output();
  }

  @Override
  int leader() throws Exception {
    int leader = 0;
    for (int host : running) {
      String status = status(host);
      if (status.contains("Mode: leader") && leader == 0) {
        leader = host;
      } else if (!status.contains("Mode: follower")) {
        return 0;
      }
    }
    return leader;
  }

  @Override
  long progress(int host) throws Exception {
    Matcher zxid = ZXID.matcher(status(host));
    return zxid.find() ? Long.parseLong(zxid.group(1), 16) : 0;
  }

  @Override
  long enoughProgress() {
    return 100;
  }

  @Override
  List<String> safeUnderKills() {
    return List.of("two-leaders", "two-in-one-epoch", "applied-early");
  }

  /** A client with no agent, which writes for as long as it lives. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) throws Exception {
      String servers = String.join(",", HOSTS.stream().map(Network::address).toList());
      while (true) {
        try (var client = new ZooKeeper(servers, 4000, event -> {})) {
          while (true) {
            client.setData("/", new byte[10], -1);
            Thread.sleep(5);
          }
        } catch (KeeperException e) {
          System.out.println(e);
        }
      }
    }
  }
}
