package io.cutwatch.example.agent;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.metadata.storage.Formatter;

/** The leader of Kafka's controllers writes a record whenever it has been idle for a while. */
class KafkaIT extends Ensemble {
  private final String clusterId = Uuid.randomUuid().toString();

  KafkaIT() {
    super("kafka");
  }

  private Path data(int host) {
    return directory.resolve("data-" + host);
  }

  private Path log(int host) {
    return data(host).resolve("__cluster_metadata-0");
  }

  @Override
  List<String> install(int host, boolean mustSuspect) throws Exception {
    new Formatter()
        .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
        .setNodeId(host)
        .setClusterId(clusterId)
        .addDirectory(data(host).toString())
        .setMetadataLogDirectory(data(host).toString())
        .setControllerListenerName("CONTROLLER")
        .run();
    String voters =
        HOSTS.stream()
            .map(each -> each + "@" + Network.address(each) + ":9093")
            .collect(Collectors.joining(","));
    List<String> settings =
        List.of(
            "process.roles=controller",
            "node.id=" + host,
            "log.dirs=" + data(host),
            "listeners=CONTROLLER://" + Network.address(host) + ":9093",
            "controller.listener.names=CONTROLLER",
            "controller.quorum.voters=" + voters,
            "controller.quorum.fetch.timeout.ms=" + (mustSuspect ? 10_000 : 3000),
            "metadata.max.idle.interval.ms=50");
    Path file = Files.write(directory.resolve(host + ".properties"), settings);
    return List.of("kafka.Kafka", file.toString());
  }

  @Override
  int leader() throws Exception {
    Set<Integer> leaders = new HashSet<>();
    for (int host : running) {
      Path state = log(host).resolve("quorum-state");
      leaders.add(
          Files.exists(state)
              ? new ObjectMapper().readTree(state.toFile()).path("leaderId").asInt()
              : 0);
    }
    return leaders.size() == 1 ? leaders.iterator().next() : 0;
  }

  /** In bytes. The first records of a cluster take about 2,000, and each later one 72. */
  @Override
  long progress(int host) {
    return log(host).resolve("00000000000000000000.log").toFile().length();
  }

  @Override
  long enoughProgress() {
    return 3000;
  }

  /** A follower may give up a leader that is only slow, and that one then really overlaps. */
  @Override
  List<String> safeUnderKills() {
    return List.of("two-in-one-epoch", "applied-early");
  }
}
