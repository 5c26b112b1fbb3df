package io.cutwatch.load.worker;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ProbeBuilder;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens the probes of a worker's processes, each in the spool of its own shipper. */
public final class Probes {
  private final boolean probed;
  private final Map<Integer, Integer> shipperByProcess;

  Probes(boolean probed, Map<Integer, Integer> shipperByProcess) {
    this.probed = probed;
    this.shipperByProcess = shipperByProcess;
  }

  /** Where one of a host's shippers has its spool, given that of shipper 0. */
  public static Path spoolOf(int shipper, Path first) {
    return shipper == 0 ? first : first.resolveSibling(shipper + "-" + first.getFileName());
  }

  /** Null in a run without the library. */
  @Nullable Probe open(int process, String name) {
    if (!probed) {
      return null;
    }
    Path first = Path.of(System.getenv(ProbeBuilder.SPOOL_VARIABLE));
    return Probe.builder(name)
        .spool(spoolOf(shipperByProcess.getOrDefault(process, 0), first))
        .open();
  }
}
