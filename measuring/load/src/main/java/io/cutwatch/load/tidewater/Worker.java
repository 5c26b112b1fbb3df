package io.cutwatch.load.tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The JVM of one or more of the service's processes. Its arguments are the {@link Workload}. It
 * answers each line of its standard input with one line, and dies when that input ends.
 *
 * <pre>
 * listen ADDRESS PROBED PROCESS...    their ports
 * connect PROCESS HOST PORT...        ok, once connected; it lists the peers to be dialled
 * begin WALL_MICROS                   ok
 * sample                              wall time, each {@link Counter}, each new {@link Mark}
 * stop                                as for sample, once the probes are closed
 * </pre>
 */
public final class Worker {
  private interface Task {
    void run(Member member) throws IOException;
  }

  private final Workload workload;
  private final List<Member> members = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<Mark> marks = new ConcurrentLinkedQueue<>();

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
        Map<Integer, InetSocketAddress> addresses = addressesIn(words);
        onEach(member -> member.connect(peer -> Objects.requireNonNull(addresses.get(peer))));
        awaitThreads();
        return "ok";
      }
      case "begin" -> {
        long beginNanos = System.nanoTime() + (Long.parseLong(words[1]) - Mark.nowMicros()) * 1000;
        onEach(member -> member.run(beginNanos));
        return "ok";
      }
      case "sample" -> {
        return sample();
      }
      case "stop" -> {
        members.forEach(Member::stop);
        awaitThreads();
        return sample();
      }
      default -> throw new IllegalArgumentException("unknown order: " + words[0]);
    }
  }

  private String listen(String[] words) throws IOException {
    InetAddress address = InetAddress.getByName(words[1]);
    boolean probed = Boolean.parseBoolean(words[2]);
    Topology topology = new Topology(workload.scale(), workload.shape());
    StringJoiner ports = new StringJoiner(" ");
    for (int word = 3; word < words.length; word++) {
      Member member = new Member(Integer.parseInt(words[word]), workload, topology, probed, marks);
      members.add(member);
      ports.add(Integer.toString(member.listen(address)));
    }
    return ports.toString();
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
    long[] sums = new long[Counter.values().length];
    for (Member member : members) {
      member.tally().addPublishedTo(sums);
    }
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

  private void onEach(Task task) {
    for (Member member : members) {
      Thread thread =
          new Thread(
              () -> {
                try {
                  task.run(member);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      thread.setDaemon(true);
      thread.start();
      threads.add(thread);
    }
  }

  private void awaitThreads() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    threads.clear();
  }
}
