package io.cutwatch.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.ownership.Handovers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A JVM of the run that holds something, for a test to kill or pause. Its program opens the probe
 * {@link #NAME}, prints lines to say what it believes, and exits when its input ends.
 */
public final class Holder implements AutoCloseable {
  public static final String NAME = "holder";

  private final Process process;
  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();

  public Holder(TestRun run, Class<?> program, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-D" + Handovers.TEST_PATIENCE + "=" + Handovers.patience().toMillis(),
                "-cp",
                System.getProperty("java.class.path"),
                program.getName()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(run.environment(NAME));
    process = builder.start();
    Thread reader = new Thread(() -> process.inputReader().lines().forEach(lines::add));
    reader.setDaemon(true);
    reader.start();
  }

  /** Skips the program's lines up to this one. */
  public void await(String expected) throws InterruptedException {
    String line;
    do {
      line = lines.poll(60, TimeUnit.SECONDS);
      assertThat(line).as("a line from the holder, while waiting for '%s'", expected).isNotNull();
    } while (!expected.equals(line));
  }

  public void kill() throws IOException, InterruptedException {
    signal(process, "KILL");
    process.waitFor();
  }

  public void pause() throws IOException, InterruptedException {
    pause(process);
  }

  /**
   * Returns once it has stopped. Its threads run on until one of them is scheduled to take the
   * signal.
   */
  public static void pause(Process process) throws IOException, InterruptedException {
    signal(process, "STOP");
    Path status = Path.of("/proc", Long.toString(process.pid()), "status");
    while (!Files.readString(status).contains("State:\tT")) {
      Thread.sleep(1);
    }
  }

  public void resume() throws IOException, InterruptedException {
    signal(process, "CONT");
  }

  /** Lets the program end by itself. */
  public void stop() throws IOException, InterruptedException {
    process.getOutputStream().close();
    assertThat(process.waitFor()).as("the holder's exit status").isZero();
  }

  public static void signal(Process process, String name) throws IOException, InterruptedException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start();
    assertThat(kill.waitFor()).as("the status of kill").isZero();
  }

  @Override
  public void close() {
    process.toHandle().destroyForcibly();
  }
}
