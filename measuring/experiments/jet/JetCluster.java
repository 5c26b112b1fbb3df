package io.cutwatch.benchmarks.checker;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.config.Config;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.jet.Job;
import com.hazelcast.jet.Traversers;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.core.JobStatus;
import com.hazelcast.jet.pipeline.JournalInitialPosition;
import com.hazelcast.jet.pipeline.Pipeline;
import com.hazelcast.jet.pipeline.Sinks;
import com.hazelcast.jet.pipeline.Sources;
import com.hazelcast.map.IMap;
import com.hazelcast.map.listener.EntryAddedListener;
import io.cutwatch.benchmarks.checker.LockChanges.Change;
import io.cutwatch.benchmarks.checker.LockWatch.Match;
import java.io.IOException;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three Hazelcast members that run a {@link LockWatch} as a Jet job, and the client that feeds it. */
final class JetCluster implements AutoCloseable {
  private static final int MEMBERS = 3;
  private static final int FIRST_PORT = Integer.getInteger("port", 5701);
  private static final int GROUPS_OF_KEYS = Integer.getInteger("groups", 1);
  private static final long TICK_MICROS = Long.getLong("tickMicros", 10_000);
  private static final long IDLE_MICROS = Long.getLong("idleMicros", 2_000);
  private static final long SNAPSHOT_MILLIS = 30_000;
  private static final int PARTITIONS = 3;
  private static final int BATCHES_KEPT = 8192;
  private static final String LOOPBACK = "127.0.0.1";

  private static final String ACCESS_THAT_HAZELCAST_ASKS_FOR =
      " --add-modules java.se --add-exports java.base/jdk.internal.ref=ALL-UNNAMED"
          + " --add-opens java.base/java.lang=ALL-UNNAMED"
          + " --add-opens java.base/sun.nio.ch=ALL-UNNAMED"
          + " --add-opens java.management/sun.management=ALL-UNNAMED"
          + " --add-opens jdk.management/com.sun.management.internal=ALL-UNNAMED";

  private final List<Process> members = new ArrayList<>();
  private final HazelcastInstance client;

  JetCluster() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopMembers));
    for (int member = 0; member < MEMBERS; member++) {
      String command =
          "java -Xms2g -Xmx2g -XX:+UseParallelGC -XX:ParallelGCThreads=2 -XX:+AlwaysPreTouch"
              + ACCESS_THAT_HAZELCAST_ASKS_FOR
              + " -Dport=%d -DidleMicros=%d %s %d"
                  .formatted(FIRST_PORT, IDLE_MICROS, JetCluster.class.getName(), member);
      var builder = new ProcessBuilder(command.split(" ")).inheritIO();
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      members.add(builder.start());
    }
    var config = new ClientConfig().setProperty("hazelcast.logging.type", "none");
    config.getMetricsConfig().setEnabled(false);
    config.getNetworkConfig().setAddresses(addresses()).getAutoDetectionConfig().setEnabled(false);
    client = HazelcastClient.newHazelcastClient(config);
    while (client.getCluster().getMembers().size() < MEMBERS) {
      LockSupport.parkNanos(1_000 * TICK_MICROS);
    }
  }

  /** A member. Its argument is its number. */
  public static void main(String[] args) {
    var config = new Config();
    Map.of(
            "logging.type", "none",
            "phone.home.enabled", "false",
            "socket.bind.any", "false",
            "io.thread.count", "1",
            "operation.thread.count", "2",
            "jet.idle.cooperative.min.microseconds", "" + IDLE_MICROS,
            "jet.idle.cooperative.max.microseconds", "" + IDLE_MICROS)
        .forEach((name, value) -> config.setProperty("hazelcast." + name, value));
    config.setProperty("hazelcast.partition.count", "" + PARTITIONS);
    config.getMetricsConfig().setEnabled(false);
    config.getJetConfig().setEnabled(true).setCooperativeThreadCount(1).setBackupCount(1);
    var changes = config.getMapConfig("changes").setBackupCount(1);
    changes.getEventJournalConfig().setEnabled(true).setCapacity(PARTITIONS * BATCHES_KEPT / 2);
    var network = config.getNetworkConfig();
    network.setPort(FIRST_PORT + Integer.parseInt(args[0])).setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface(LOOPBACK);
    network.getJoin().getAutoDetectionConfig().setEnabled(false);
    network.getJoin().getMulticastConfig().setEnabled(false);
    network.getJoin().getTcpIpConfig().setEnabled(true).setMembers(addresses());
    Hazelcast.newHazelcastInstance(config);
  }

  private static List<String> addresses() {
    return IntStream.range(0, MEMBERS).mapToObj(i -> LOOPBACK + ":" + (FIRST_PORT + i)).toList();
  }

  List<Long> pids() {
    return members.stream().map(Process::pid).toList();
  }

  /** Matches are the keys of a map, so one that is found again after a restart is told once. */
  void watch(int holders, Consumer<Match> subscriber) {
    EntryAddedListener<Match, Boolean> listener = event -> subscriber.accept(event.getKey());
    client.getMap("matches").addEntryListener(listener, false);
    Pipeline pipeline = Pipeline.create();
    pipeline
        .readFrom(
            Sources.<Integer, byte[]>mapJournal("changes", JournalInitialPosition.START_FROM_OLDEST))
        .withoutTimestamps()
        .groupingKey(batch -> batch.getKey())
        .flatMapStateful(
            () -> new LockWatch(holders),
            (watch, group, batch) -> Traversers.traverseIterable(watch.take(batch.getValue())))
        .writeTo(Sinks.map("matches", match -> match, match -> true));
    var config =
        new JobConfig()
            .setProcessingGuarantee(ProcessingGuarantee.EXACTLY_ONCE)
            .setSnapshotIntervalMillis(SNAPSHOT_MILLIS)
            .setMetricsEnabled(false);
    Job job = client.getJet().newJob(pipeline, config);
    while (job.getStatus() != JobStatus.RUNNING) {
      LockSupport.parkNanos(1_000 * TICK_MICROS);
    }
  }

  /** Sends each tick's changes in one batch for each group, as an agent on the host would. */
  void feed(LockChanges run, long beganNanos) {
    IMap<Integer, byte[]> journal = client.getMap("changes");
    List<Change> changes = run.changes;
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      long tickNanos = 1_000 * TICK_MICROS;
      LockSupport.parkNanos(tickNanos - (System.nanoTime() - beganNanos) % tickNanos);
      long micros = (System.nanoTime() - beganNanos) / 1_000;
      while (to < changes.size() && changes.get(to).micros() <= micros) {
        to++;
      }
      byte[][] batches = encode(changes.subList(from, to));
      CompletableFuture.allOf(
              IntStream.range(0, GROUPS_OF_KEYS)
                  .mapToObj(group -> journal.setAsync(group, batches[group]).toCompletableFuture())
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  private static byte[][] encode(List<Change> changes) {
    int[] sizes = new int[GROUPS_OF_KEYS];
    for (Change change : changes) {
      int clockWords = change.clock() == null ? 0 : change.clock().length;
      sizes[groupOf(change)] += Integer.BYTES * (LockWatch.WORDS_BEFORE_CLOCK + clockWords);
    }
    byte[][] batches = Arrays.stream(sizes).mapToObj(byte[]::new).toArray(byte[][]::new);
    List<IntBuffer> words = Arrays.stream(batches).map(LockWatch::words).toList();
    changes.forEach(change -> LockWatch.encode(change, words.get(groupOf(change))));
    return batches;
  }

  private static int groupOf(Change change) {
    return (int) (change.key() % GROUPS_OF_KEYS);
  }

  @Override
  public void close() {
    client.shutdown();
    stopMembers();
  }

  private void stopMembers() {
    members.forEach(Process::destroyForcibly);
  }
}
