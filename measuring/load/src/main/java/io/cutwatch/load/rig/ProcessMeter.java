package io.cutwatch.load.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The CPU time and memory of a program, through its restarts. */
final class ProcessMeter {
  private @Nullable ProcessHandle process;
  private long earlierCpuMicros;
  private long cpuMicros;
  private long peakResidentBytes;

  boolean following() {
    return process != null && process.isAlive();
  }

  long pid() {
    return Objects.requireNonNull(process, "the process was not found").pid();
  }

  void follow(ProcessHandle successor) {
    earlierCpuMicros += cpuMicros;
    cpuMicros = 0;
    process = successor;
  }

  Usage.Part read(Map<String, Long> wireBytes) {
    long residentBytes = 0;
    if (process != null) {
      process.info().totalCpuDuration().ifPresent(cpu -> cpuMicros = cpu.toNanos() / 1000);
      List<String> status = statusOf(process);
      residentBytes = bytesOf("VmRSS:", status);
      peakResidentBytes = Math.max(peakResidentBytes, bytesOf("VmHWM:", status));
    }
    return new Usage.Part(
        earlierCpuMicros + cpuMicros, residentBytes, peakResidentBytes, wireBytes);
  }

  private static List<String> statusOf(ProcessHandle process) {
    try {
      return process.isAlive()
          ? Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"))
          : List.of();
    } catch (IOException justDied) {
      return List.of();
    }
  }

  private static long bytesOf(String field, List<String> status) {
    return status.stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
        .sum();
  }
}
