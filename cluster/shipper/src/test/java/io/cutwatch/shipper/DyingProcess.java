package io.cutwatch.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** Raises a flag and dies at the end of its input without closing its probe. */
final class DyingProcess {
  private static final String READY = "ready";

  private DyingProcess() {}

  /** Returns once the flag is up. */
  static Process start(Path spool) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(java, "-cp", classes, DyingProcess.class.getName(), spool.toString())
            .start();
    assertThat(process.inputReader(UTF_8).lines().anyMatch(READY::equals)).isTrue();
    return process;
  }

  static void end(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    assertThat(process.waitFor()).isZero();
  }

  public static void main(String[] args) throws IOException {
    Probe.builder("victim")
        .run(TestCluster.RUN)
        .spool(Path.of(args[0]))
        .open()
        .flag("up")
        .set(true);
    System.out.println(READY);
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }
}
