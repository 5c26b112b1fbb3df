package io.cutwatch.benchmarks.checker;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.os.Daemons;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolRun;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Records a live run for {@link ReplayRun}: how long each spool of this host was at each tick and,
 * once the run has finished, its histories, watches and detections as the cluster has them.
 * Arguments: the directory to fill, a node's address, the tick in ms, and the spools' roots.
 */
public final class RecordRun {
  private static final long LISTING_PAUSE_NANOS = 10_000_000;

  private record Tapped(long id, SpoolReader spool) {}

  private final Queue<Tapped> found = new ConcurrentLinkedQueue<>();
  private final List<Tapped> tapped = new ArrayList<>();
  private final List<int[]> lengths = new ArrayList<>();

  private RecordRun() {}

  public static void main(String[] args) throws IOException {
    Path directory = Files.createDirectories(Path.of(args[0]));
    long tickMicros = 1_000 * Long.parseLong(args[2]);
    var recorder = new RecordRun();
    ExecutorService listers = Executors.newCachedThreadPool(Daemons.named("lister"));
    CompletableFuture<String> run =
        Arrays.stream(args, 3, args.length)
            .map(root -> new Spool(Path.of(root)))
            .map(root -> CompletableFuture.supplyAsync(() -> recorder.findSpools(root), listers))
            .reduce((one, other) -> one.thenCombine(other, (name, same) -> name))
            .orElseThrow();
    long tickNanos = 1_000 * tickMicros;
    while (!run.isDone()) {
      LockSupport.parkNanos(tickNanos - Math.floorMod(System.nanoTime(), tickNanos));
      recorder.tick();
    }
    try (Debugger cluster = new ClusterClient(List.of(Address.parse(args[1])))) {
      recorder.save(cluster, run.join(), tickMicros, directory);
    }
  }

  /** Returns the name of the first run that appears, once that has finished. */
  private String findSpools(Spool root) {
    try {
      while (root.runs().isEmpty()) {
        LockSupport.parkNanos(LISTING_PAUSE_NANOS);
      }
      SpoolRun run = root.runs().get(0);
      Set<Long> seen = new HashSet<>();
      while (Files.isDirectory(run.directory()) && !run.isFinished()) {
        for (SpoolEntry entry : run.histories()) {
          if (seen.add(entry.id())) {
            found.add(new Tapped(entry.id(), entry.openFrugally()));
          }
        }
        LockSupport.parkNanos(LISTING_PAUSE_NANOS);
      }
      return run.name();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void tick() {
    for (Tapped next = found.poll(); next != null; next = found.poll()) {
      tapped.add(next);
    }
    if (!tapped.isEmpty()) {
      lengths.add(tapped.stream().mapToInt(each -> (int) each.spool().length()).toArray());
    }
  }

  private void save(Debugger cluster, String run, long tickMicros, Path directory)
      throws IOException {
    if (!cluster.awaitVerdicts(run, Duration.ofMinutes(30))) {
      throw new IOException("the cluster gave no verdicts, so a replay could not be checked");
    }
    Map<Long, Integer> places = new HashMap<>();
    tapped.forEach(each -> places.put(each.id(), places.size()));
    List<StoredHistory> stored = cluster.histories(run);
    stored.forEach(each -> places.putIfAbsent(HistoryIds.parse(each.history()), places.size()));
    var histories = new Recording.History[places.size()];
    int[] last = new int[places.size()];
    for (StoredHistory history : stored) {
      long id = HistoryIds.parse(history.history());
      int place = Objects.requireNonNull(places.get(id));
      histories[place] = new Recording.History(id, history.process());
      last[place] = Math.toIntExact(history.length());
    }
    lengths.add(last);
    long receives =
        IntStream.range(0, last.length)
            .parallel()
            .mapToLong(i -> copy(cluster, run, histories[i].id(), last[i], directory, i))
            .sum();
    Map<String, String> watches = new TreeMap<>();
    cluster.watches(run).forEach(watch -> watches.put(watch.name(), watch.condition()));
    RunInfo info =
        cluster.runs().stream().filter(r -> r.name().equals(run)).findAny().orElseThrow();
    new Recording(
            Arrays.asList(histories),
            new ArrayList<>(Objects.requireNonNull(info.roster())),
            tickMicros,
            receives,
            watches,
            lengths,
            Recording.answers(cluster, run, false),
            false)
        .write(directory);
  }

  /** Returns how many receives the history has. */
  private static long copy(
      Debugger cluster, String run, long history, int length, Path directory, int place) {
    try (OutputStream file = Files.newOutputStream(Recording.history(directory, place))) {
      for (int at = 0; at < length; at += Debugger.MAX_READ_BYTES) {
        int count = Math.min(Debugger.MAX_READ_BYTES, length - at);
        file.write(cluster.readHistory(run, history, at, count));
      }
      var record = new HistoryDecoder();
      record.feed(Files.readAllBytes(Recording.history(directory, place)), 0, length);
      long receives = 0;
      for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
        receives += type == HistoryDecoder.HEARD ? 1 : 0;
      }
      return receives;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
