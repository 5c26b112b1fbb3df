package io.cutwatch.load.rig;

import io.cutwatch.load.profile.MachineProfile;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.probe.StampKind;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A machine that runs some of the service's processes, one run after another, and their shippers.
 */
interface Host extends AutoCloseable {
  /**
   * A host's share of a run.
   *
   * @param run null to run without the library
   * @param perJvm how many of the processes share an OS process
   * @param byShipper the processes of each of its shippers
   */
  record Share(
      Workload workload,
      @Nullable String run,
      StampKind stamps,
      int perJvm,
      List<List<Integer>> byShipper) {
    List<Integer> processes() {
      return byShipper.stream().flatMap(List::stream).toList();
    }
  }

  /**
   * The processes of a share, once they listen.
   *
   * @param listening their addresses, in the share's order
   * @param dialled the peers whose addresses they need
   */
  record Launched(List<String> listening, Set<Integer> dialled) {}

  /** From now on, measures the cluster's nodes that are on this machine. Returns how many. */
  int measure(List<Address> members) throws IOException;

  /** The names of its shippers. It has none if it runs no processes and only measures nodes. */
  List<String> shippers() throws IOException;

  Launched launch(Share share) throws IOException;

  /** Returns once its processes have all their connections, so call it on all hosts at once. */
  void connect(Map<Integer, String> addressByPeer) throws IOException;

  void begin(long wallMicros) throws IOException;

  /** Stops or wakes the OS process that holds this process of the service. */
  void setPaused(int process, boolean paused) throws IOException;

  /** How far its times may be from this machine's clock, to which they are converted. */
  default long clockErrorMicros() {
    return 0;
  }

  Progress sample() throws IOException;

  /** Closes the probes and ends the processes. */
  Progress stop() throws IOException;

  Usage usage() throws IOException;

  /** Prepares to profile its shippers, and these of its nodes. */
  void startProfile(List<String> nodes) throws IOException;

  /** The profile covers the time from the first mark to the last. */
  void markProfile() throws IOException;

  MachineProfile finishProfile() throws IOException;

  @Override
  void close() throws IOException;
}
