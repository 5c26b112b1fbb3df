package io.cutwatch.benchmarks.checker;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.shipper.RecordedHistory;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Ships a recorded run to a real cluster, as one host, and checks its answers. Arguments: the
 * directory; {@code live} (at the recorded pace) or {@code backlog} (all at once); a pattern for
 * the names of the watches to check; the cluster; and the process ids of its nodes.
 */
public final class ReplayOnCluster {
  private static final String RUN = "replay";
  private static final String HOST = HostId.PLAYER + "-replay";
  private static final long POLL_MILLIS = 200;
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  private ReplayOnCluster() {}

  @SuppressWarnings("try") // The shipper only has to stay open.
  public static void main(String[] args) throws Exception {
    Path directory = Path.of(args[0]);
    Recording recording = Recording.read(directory);
    List<RecordedHistory> histories = histories(directory, recording, args[1].equals("live"));
    Pattern names = Pattern.compile(args[2]);
    List<Address> nodes = Arrays.stream(args[3].split(",")).map(Address::parse).toList();
    List<String> pids = List.of(args).subList(4, args.length);
    List<WatchSpec> watches = recording.watchesNamed(names);
    try (Debugger cluster = new ClusterClient(nodes)) {
      cluster.startRun(RUN, RunStart.onlyOn(HOST, recording.roster(), watches));
      long cpuBefore = cpuNanos(pids);
      long began = System.nanoTime();
      List<Address> stores = nodes.stream().map(Address::store).toList();
      long storedNanos;
      try (Shipper shipper = Shipper.ofRecorded(HOST, stores, null, RUN, histories)) {
        awaitStored(cluster, histories.stream().mapToLong(each -> each.bytes().length).sum());
        storedNanos = System.nanoTime() - began;
        cluster.finishRun(RUN, RunFinish.of(null));
        if (!cluster.awaitVerdicts(RUN, PATIENCE)) {
          throw new IOException("the cluster gave no verdicts");
        }
      }
      double elapsedNanos = System.nanoTime() - began;
      double cpuNanos = cpuNanos(pids) - cpuBefore;
      List<String> found = Recording.answers(cluster, RUN, recording.simulated());
      long whole =
          cluster.report(RUN, 0).watches().stream().filter(w -> w.gaps().isEmpty()).count();
      recording.check(names, found, whole);
      System.out.printf(
          "%.1fM messages, %d detections: stored after %.1f s, verdicts after %.1f s;"
              + " the nodes took %.1f s of CPU, or %.0f ns a message%n",
          recording.messages() / 1e6,
          found.size(),
          storedNanos / 1e9,
          elapsedNanos / 1e9,
          cpuNanos / 1e9,
          cpuNanos / recording.messages());
    }
  }

  private static List<RecordedHistory> histories(Path directory, Recording recording, boolean live)
      throws IOException {
    List<RecordedHistory> histories = new ArrayList<>();
    for (Recording.History history : recording.histories()) {
      int place = histories.size();
      byte[] bytes = Files.readAllBytes(Recording.history(directory, place));
      histories.add(
          new RecordedHistory(
              history.id(),
              history.process(),
              bytes,
              micros -> live ? recording.lengthAfter(place, micros) : bytes.length));
    }
    return histories;
  }

  /** A finish before this would leave the rest of the recording as a gap. */
  private static void awaitStored(Debugger cluster, long bytes)
      throws IOException, InterruptedException {
    long stored = 0;
    for (long grewNanos = System.nanoTime(); stored < bytes; ) {
      Thread.sleep(POLL_MILLIS);
      long now = cluster.histories(RUN).stream().mapToLong(StoredHistory::length).sum();
      if (now > stored) {
        stored = now;
        grewNanos = System.nanoTime();
      } else if (System.nanoTime() - grewNanos > PATIENCE.toNanos()) {
        throw new IOException("the cluster stopped storing at " + stored + " bytes of " + bytes);
      }
    }
  }

  private static long cpuNanos(List<String> pids) {
    return pids.stream()
        .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
        .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
