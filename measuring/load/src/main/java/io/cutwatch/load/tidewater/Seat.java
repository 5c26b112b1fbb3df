package io.cutwatch.load.tidewater;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Where one process sits in the service, and its means to act.
 *
 * @param marks adds to the generator's record
 */
record Seat(
    int self,
    Workload workload,
    Topology topology,
    Accounts accounts,
    Post network,
    Instruments instruments,
    Tally tally,
    SplittableRandom random,
    Consumer<Mark> marks) {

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
    marks.accept(new Mark(subject, topology.name(self), interval, Mark.nowMicros()));
  }
}
