package io.cutwatch.load.worker;

import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Tally;
import io.cutwatch.load.tidewater.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/** Processes that share a few {@link Loop}s. A process's address is that of its loop. */
final class MemoryProcesses implements Processes {
  /** About a quarter of what a loop can deliver. */
  private static final double MESSAGES_PER_LOOP_SECOND = 500_000;

  private static final double PROCESSES_PER_LOOP = 400;

  private final Layout layout;
  private final List<Loop> loops = new ArrayList<>();
  private final Map<InetSocketAddress, BatchQueue> queues = new HashMap<>();
  private final Bridge bridge = new Bridge();
  private Threads running = Threads.none();

  MemoryProcesses(Workload workload, List<Integer> own, Probes probes, Queue<Mark> marks)
      throws IOException {
    layout = Layouts.of(workload);
    double rate = workload.rate() * layout.burstFactor() * own.size() / layout.processes();
    double wanted = Math.max(rate / MESSAGES_PER_LOOP_SECOND, own.size() / PROCESSES_PER_LOOP);
    int most = Math.min(own.size(), Runtime.getRuntime().availableProcessors());
    int count = Math.min(most, (int) Math.ceil(wanted));
    for (int loop = 0; loop < count; loop++) {
      List<Integer> part = own.subList(loop * own.size() / count, (loop + 1) * own.size() / count);
      loops.add(new Loop(workload, layout, part, probes, marks));
    }
  }

  @Override
  public List<Integer> listen(InetAddress address) throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (Loop loop : loops) {
      int port = bridge.listen(address, loop.arrivals());
      queues.put(new InetSocketAddress(address, port), loop.arrivals());
      ports.addAll(Collections.nCopies(loop.size(), port));
    }
    return ports;
  }

  @Override
  public void connect(Map<Integer, InetSocketAddress> addresses)
      throws IOException, InterruptedException {
    BatchQueue[] queueOf = new BatchQueue[layout.processes()];
    for (int process = 0; process < queueOf.length; process++) {
      InetSocketAddress address = Objects.requireNonNull(addresses.get(process));
      if (!queues.containsKey(address)) {
        queues.put(address, bridge.dial(address));
      }
      queueOf[process] = queues.get(address);
    }
    bridge.start();
    Threads.start(loops, loop -> loop.open(queueOf)).join();
  }

  @Override
  public void begin(long beginNanos) {
    running = Threads.start(loops, loop -> loop.run(beginNanos));
  }

  @Override
  public List<Tally> tallies() {
    return loops.stream().map(Loop::tally).toList();
  }

  @Override
  public void stop() throws InterruptedException {
    loops.forEach(Loop::stop);
    running.join();
  }
}
