package io.cutwatch.load.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Tally;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.load.tidewater.Workload;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The JVM of one or more of the service's processes. Its arguments are the {@link Workload}. It
 * answers each line of its standard input with one line, and dies when that input ends.
 *
 * <pre>
 * listen ADDRESS PROBED PROCESS...    their ports; PROCESS:N has the host's shipper N, not 0
 * connect PROCESS HOST PORT...        ok, once connected; it lists the peers to be dialled
 * begin WALL_MICROS                   ok
 * sample                              wall time, each {@link Counter}, each new {@link Mark}
 * stop                                as for sample, and the {@link PhaseMeter}'s readings
 * </pre>
 */
public final class Worker {
  private final Workload workload;
  private final Queue<Mark> marks = new ConcurrentLinkedQueue<>();
  private final Queue<Long> phaseReadings = new ConcurrentLinkedQueue<>();
  private @Nullable Processes processes;
  private Threads metering = Threads.none();

  private Worker(Workload workload) {
    this.workload = workload;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(Worker::die);
    Worker worker = new Worker(Workload.fromArguments(arguments));
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String order; (order = orders.readLine()) != null; ) {
      System.out.println(worker.obey(order.split(" ", -1)));
    }
  }

  /** A process that has failed must not leave the others running as if all were well. */
  private static void die(Thread thread, Throwable failure) {
    failure.printStackTrace(System.err);
    Runtime.getRuntime().halt(1);
  }

  private String obey(String[] words) throws IOException, InterruptedException {
    switch (words[0]) {
      case "listen" -> {
        return listen(words);
      }
      case "connect" -> {
        processes().connect(addressesIn(words));
        return "ok";
      }
      case "begin" -> {
        long beginNanos = System.nanoTime() + (Long.parseLong(words[1]) - Mark.nowMicros()) * 1000;
        processes().begin(beginNanos);
        if (workload.alternating()) {
          PhaseMeter meter = new PhaseMeter(workload, this::delivered, phaseReadings);
          metering = Threads.start(List.of(meter), one -> one.run(beginNanos));
        }
        return "ok";
      }
      case "sample" -> {
        return sample();
      }
      case "stop" -> {
        metering.join();
        processes().stop();
        return sample() + phaseReadings.stream().map(n -> " " + n).collect(Collectors.joining());
      }
      default -> throw new IllegalArgumentException("unknown order: " + words[0]);
    }
  }

  private String listen(String[] words) throws IOException {
    InetAddress address = InetAddress.getByName(words[1]);
    Map<Integer, Integer> shipperByProcess = new LinkedHashMap<>();
    for (String seat : Arrays.asList(words).subList(3, words.length)) {
      String[] parts = seat.split(":", -1);
      shipperByProcess.put(
          Integer.valueOf(parts[0]), parts.length > 1 ? Integer.parseInt(parts[1]) : 0);
    }
    List<Integer> own = List.copyOf(shipperByProcess.keySet());
    Probes probes = new Probes(Boolean.parseBoolean(words[2]), shipperByProcess);
    processes =
        workload.transport() == Transport.MEMORY
            ? new MemoryProcesses(workload, own, probes, marks)
            : new SocketProcesses(workload, own, probes, marks);
    return processes.listen(address).stream()
        .map(Object::toString)
        .collect(Collectors.joining(" "));
  }

  private Processes processes() {
    return Objects.requireNonNull(processes, "the first order must be to listen");
  }

  private static Map<Integer, InetSocketAddress> addressesIn(String[] words) {
    Map<Integer, InetSocketAddress> addresses = new HashMap<>();
    for (int word = 1; word < words.length; word += 3) {
      addresses.put(
          Integer.valueOf(words[word]),
          new InetSocketAddress(words[word + 1], Integer.parseInt(words[word + 2])));
    }
    return addresses;
  }

  @SuppressWarnings("EnumOrdinal") // Both ends are the same build.
  private String sample() {
    StringJoiner answer = new StringJoiner(" ").add(Long.toString(Mark.nowMicros()));
    long[] sums = counts();
    sums[Counter.CPU_MICROS.ordinal()] =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
    for (long sum : sums) {
      answer.add(Long.toString(sum));
    }
    for (Mark mark; (mark = marks.poll()) != null; ) {
      answer.add(mark.toWord());
    }
    return answer.toString();
  }

  @SuppressWarnings("EnumOrdinal") // Counts are in the order of the counters.
  private long delivered() {
    return counts()[Counter.DELIVERED.ordinal()];
  }

  private long[] counts() {
    long[] sums = new long[Counter.values().length];
    for (Tally tally : processes().tallies()) {
      tally.addPublishedTo(sums);
    }
    return sums;
  }
}
