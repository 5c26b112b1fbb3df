package io.cutwatch.shipper;

import io.cutwatch.probe.Probe;
import java.nio.file.Path;

/** Raises a flag and dies without closing its probe. Its argument is the spool. */
final class DyingProcess {
  private DyingProcess() {}

  public static void main(String[] args) {
    Probe.builder("victim")
        .run(TestCluster.RUN)
        .spool(Path.of(args[0]))
        .open()
        .flag("up")
        .set(true);
    Runtime.getRuntime().halt(0);
  }
}
