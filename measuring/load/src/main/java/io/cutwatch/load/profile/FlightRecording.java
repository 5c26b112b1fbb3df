package io.cutwatch.load.profile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordingFile;

/** Has a node's JVM record where its threads compute and where they wait. */
final class FlightRecording {
  private static final String NAME = "name=cutwatch-soak";
  private static final String SAMPLE = "jdk.ExecutionSample";
  private static final List<String> DISK_WAITS =
      List.of("jdk.FileForce", "jdk.FileRead", "jdk.FileWrite");
  private static final List<String> OTHER_WAITS =
      List.of("jdk.ThreadPark", "jdk.JavaMonitorEnter", "jdk.JavaMonitorWait", "jdk.SocketRead");

  private final long pid;
  private final Path file;

  /** Starting takes the JVM a second of CPU, so do it well before the measured time. */
  FlightRecording(long pid, Path file) throws IOException {
    this.pid = pid;
    this.file = file;
    List<String> start = new ArrayList<>(List.of("JFR.start", NAME, "settings=none"));
    start.addAll(settings(SAMPLE, "period=10ms"));
    for (List<String> waits : List.of(DISK_WAITS, OTHER_WAITS)) {
      waits.forEach(event -> start.addAll(settings(event, "threshold=200us")));
    }
    jcmd(start);
  }

  private static List<String> settings(String event, String limit) {
    String prefix = "+" + event + "#";
    return List.of(prefix + "enabled=true", prefix + "stackTrace=true", prefix + limit);
  }

  /** Ends the recording, and sums up a part of it. */
  Stacks stop(Instant from, Instant until, LongFunction<String> roleOfThread) throws IOException {
    jcmd(List.of("JFR.stop", NAME, "filename=\"" + file + "\""));
    var stacks = new Stacks();
    try (var events = new RecordingFile(file)) {
      while (events.hasMoreEvents()) {
        RecordedEvent event = events.readEvent();
        Duration within =
            Duration.between(
                Collections.max(List.of(from, event.getStartTime())),
                Collections.min(List.of(until, event.getEndTime())));
        if (event.getStackTrace() != null && !within.isNegative()) {
          add(event, within, roleOfThread, stacks);
        }
      }
    }
    Files.delete(file);
    return stacks;
  }

  private static void add(
      RecordedEvent event, Duration within, LongFunction<String> roleOfThread, Stacks stacks) {
    String type = event.getEventType().getName();
    List<String> methods =
        event.getStackTrace().getFrames().stream()
            .filter(frame -> !frame.getMethod().isHidden())
            .map(FlightRecording::methodOf)
            .toList();
    if (type.equals(SAMPLE)) {
      stacks.addSample(
          roleOfThread.apply(event.getThread("sampledThread").getOSThreadId()), methods);
    } else if (event.getThread() != null) {
      stacks.addWait(
          roleOfThread.apply(event.getThread().getOSThreadId()),
          methods,
          DISK_WAITS.contains(type),
          within.toNanos() / 1e9);
    }
  }

  private static String methodOf(RecordedFrame frame) {
    return frame.getMethod().getType().getName() + "." + frame.getMethod().getName();
  }

  private void jcmd(List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "jcmd").toString());
    command.add(Long.toString(pid));
    command.addAll(arguments);
    Process jcmd = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(jcmd.getInputStream().readAllBytes(), UTF_8);
    if (jcmd.onExit().join().exitValue() != 0) {
      throw new IOException("jcmd failed: " + output);
    }
  }
}
