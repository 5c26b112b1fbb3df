package io.cutwatch.load.rig;

import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.probe.StampKind;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine that runs some of the service's processes, one run after another, and a shipper. */
interface Host extends AutoCloseable {
  /**
   * A host's share of a run.
   *
   * @param run null to run without the library
   * @param perJvm how many of the processes share an OS process
   */
  record Share(
      Workload workload,
      @Nullable String run,
      StampKind stamps,
      int perJvm,
      List<Integer> processes) {}

  /** From now on, measures those of the cluster's nodes that are on this machine. */
  void measure(List<Address> members) throws IOException;

  /** The name of its shipper, or null if it runs no processes and only measures nodes. */
  @Nullable String shipper() throws IOException;

  /** Starts the processes, and returns where each listens. */
  List<Address> launch(Share share) throws IOException;

  /** Returns once its processes have all their connections, so call it on all hosts at once. */
  void connect(List<Address> everyProcess) throws IOException;

  void begin(long wallMicros) throws IOException;

  Progress sample() throws IOException;

  /** Closes the probes and ends the processes. */
  Progress stop() throws IOException;

  Usage usage() throws IOException;

  @Override
  void close() throws IOException;
}
