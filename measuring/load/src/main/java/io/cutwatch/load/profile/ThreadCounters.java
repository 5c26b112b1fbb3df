package io.cutwatch.load.profile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * One reading of a process's threads, from {@code /proc}.
 *
 * @param whole the CPU time of the process, which includes threads that have ended
 */
record ThreadCounters(Effort whole, Map<Long, Reading> byThreadId) {
  static final double TICKS_PER_SECOND = 100;
  static final String ENDED = "threads that ended";

  private static final int USER_FIELD = 11;
  private static final int SYSTEM_FIELD = 12;

  /** Tells apart threads that do the same work. The 1 of C1 and G1 does not. */
  private static final Pattern SERIAL = Pattern.compile("(?<!\\b[CG])[-#_ ]*\\d.*");

  /** Ratis begins its threads' names with the node's id, and the kernel keeps no more of them. */
  private static final Pattern NODE_ID = Pattern.compile("\\p{XDigit}{8}.*");

  record Reading(String role, Effort effort) {}

  static ThreadCounters of(long pid) throws IOException {
    Path process = Path.of("/proc", Long.toString(pid));
    Map<Long, Reading> threads = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(process.resolve("task"))) {
      for (Path task : tasks) {
        try {
          threads.put(
              Long.valueOf(task.getFileName().toString()),
              parse(text(task.resolve("stat")), text(task.resolve("schedstat"))));
        } catch (IOException justEnded) {
          // Its time is in the whole.
        }
      }
    }
    return new ThreadCounters(parse(text(process.resolve("stat")), "0 0 0").effort, threads);
  }

  private static String text(Path file) throws IOException {
    return Files.readString(file, ISO_8859_1).strip();
  }

  static Reading parse(String stat, String schedstat) {
    int nameEnd = stat.lastIndexOf(')');
    String name = stat.substring(stat.indexOf('(') + 1, nameEnd);
    String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
    String[] scheduled = schedstat.split(" ", -1);
    return new Reading(
        NODE_ID.matcher(name).matches() ? "ratis" : SERIAL.matcher(name).replaceFirst(""),
        new Effort(
            Long.parseLong(fields[USER_FIELD]) / TICKS_PER_SECOND,
            Long.parseLong(fields[SYSTEM_FIELD]) / TICKS_PER_SECOND,
            Long.parseLong(scheduled[1]) / 1e9,
            Long.parseLong(scheduled[2])));
  }

  String roleOf(long threadId) {
    Reading thread = byThreadId.get(threadId);
    return thread == null ? ENDED : thread.role;
  }

  /** By the threads' roles. The CPU times add up to that of the process. */
  Map<String, Effort> since(ThreadCounters before) {
    Map<String, Effort> byRole = new TreeMap<>();
    byThreadId.forEach(
        (id, thread) -> {
          Reading earlier = before.byThreadId.get(id);
          Effort used = earlier == null ? thread.effort : thread.effort.minus(earlier.effort);
          byRole.merge(thread.role, used, Effort::plus);
        });
    Effort rest = byRole.values().stream().reduce(whole.minus(before.whole), Effort::minus);
    byRole.put(ENDED, new Effort(rest.computingSeconds(), rest.kernelSeconds(), 0, 0));
    return byRole;
  }
}
