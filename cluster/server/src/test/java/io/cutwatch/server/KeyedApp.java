package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Subscription;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Processes that pass things on through others, and a subscriber. */
final class KeyedApp implements AutoCloseable {
  static final List<String> ROSTER = IntStream.range(0, 60).mapToObj(i -> "p" + i).toList();
  static final List<WatchSpec> WATCHES =
      List.of(
          new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null),
          new WatchSpec("all-done", "ALL done@p*", null),
          new WatchSpec("handed-over", "token[$k]@$x AND token[$k]@$y", null),
          new WatchSpec("split", "leader@p0 AND leader@p59", null),
          new WatchSpec("two-leaders", "leader@$x AND leader@$y", null));

  static final RunStart START = new RunStart(ROSTER, List.of(), WATCHES);

  private static final int KEYS = 6;

  final String run;
  private final TestCluster cluster;
  private final Debugger client;
  private final boolean hasRoster;
  private final Random random = new Random(1);
  private final BlockingQueue<Reported> live = new LinkedBlockingQueue<>();
  private final List<Reported> seen = new ArrayList<>();
  private final Subscription subscription;
  private final List<Probe> probes;
  private Probe holder;
  private long lastKey;

  KeyedApp(TestCluster cluster, String run, RunStart start) {
    this.cluster = cluster;
    client = cluster.client;
    this.run = run;
    hasRoster = start.roster() != null;
    client.startRun(run, start);
    subscription = client.follow(run, 0, live::add);
    probes = ROSTER.stream().map(name -> cluster.probe(run, name)).toList();
    holder = probes.get(0);
  }

  /** Near misses everywhere, then overlaps on new keys, which must be reported live. */
  void playRound() throws InterruptedException {
    List<Probe> order = new ArrayList<>(probes);
    Collections.shuffle(order, random);
    for (Probe next : order) {
      passTo(probes.get(random.nextInt(probes.size())));
      passTo(next);
      hold(true);
      hold(false);
    }
    List<String> planted = new ArrayList<>();
    for (int i = 0; i < KEYS; i++) {
      long key = ++lastKey;
      List<Integer> pair = List.of(i, ROSTER.size() - 1 - random.nextInt(40));
      for (int process : pair) {
        probes.get(process).keyedFlag("lock").set(key, true);
        probes.get(process).keyedFlag("lock").set(key, false);
      }
      planted.add(key + " " + pair.stream().map(ROSTER::get).sorted().toList());
    }
    List<String> found = new ArrayList<>();
    while (found.size() < planted.size()) {
      Detection next = nextDetection();
      found.add(
          next.bindings().get("k")
              + " "
              + next.cut().stream().map(CutEntry::process).sorted().toList());
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(planted);
  }

  private void passTo(Probe next) {
    next.accept(holder.stamp());
    holder = next;
  }

  private void hold(boolean held) {
    holder.flag("leader").set(held);
    IntStream.range(0, KEYS).forEach(key -> holder.keyedFlag("token").set(key, held));
  }

  private Detection nextDetection() throws InterruptedException {
    Reported next =
        Objects.requireNonNull(
            live.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "no detection came");
    seen.add(next);
    return next.detection();
  }

  void finish() throws InterruptedException {
    probes.forEach(probe -> probe.flag("done").set(true));
    Detection allDone = hasRoster ? nextDetection() : null;
    probes.forEach(Probe::close);
    client.finishRun(run, RunFinish.of(ROSTER));
    assertThat((allDone == null ? nextDetection() : allDone).cut()).hasSameSizeAs(ROSTER);
    Report end = cluster.finalReport(run);
    assertThat(end.watches())
        .extracting(WatchReport::verdict)
        .containsExactly(DETECTED, DETECTED, NEVER_HELD, NEVER_HELD, NEVER_HELD);
    assertThat(end.watches()).allMatch(watch -> watch.gaps().isEmpty());
    assertThat(client.detections(run, null, 0, 100)).isEqualTo(seen);
  }

  @Override
  public void close() {
    probes.forEach(Probe::close);
    subscription.close();
  }
}
