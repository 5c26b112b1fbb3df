package io.cutwatch.load.tidewater;

import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Where one process sits in the service, and its means to act.
 *
 * @param marks the generator's record, which any thread may drain
 */
record Seat(
    int self,
    Workload workload,
    Topology topology,
    Accounts accounts,
    Network network,
    Instruments instruments,
    Tally tally,
    SplittableRandom random,
    Queue<Mark> marks) {

  void send(int to, Kind kind, int subject) {
    network.send(to, kind, subject);
  }

  int[] peers(IntPredicate wanted) {
    return IntStream.of(network.peers()).filter(wanted).toArray();
  }

  int[] peers(Topology.Job job) {
    return peers(peer -> topology.job(peer) == job);
  }

  int anyOf(int[] processes) {
    return processes[random.nextInt(processes.length)];
  }

  /** Call it just before the {@code set} that starts the interval, since delays count from here. */
  void mark(long subject, long interval) {
    marks.add(new Mark(subject, topology.name(self), interval, Mark.nowMicros()));
  }
}
