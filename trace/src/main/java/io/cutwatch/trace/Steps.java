package io.cutwatch.trace;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The lines of a trace as columns, 24 bytes a line. */
final class Steps {
  static final long NO_TIME = Long.MIN_VALUE;

  private final Map<Integer, String> notes = new HashMap<>();
  private Op[] ops = new Op[1024];
  private int[] lines = new int[ops.length];
  private int[] processes = new int[ops.length];
  private int[] subjects = new int[ops.length];
  private long[] micros = new long[ops.length];
  private int size;

  void add(int line, int process, Op op, int subject, long timeMicros, @Nullable String note) {
    if (size == ops.length) {
      int capacity = size + size / 2;
      ops = Arrays.copyOf(ops, capacity);
      lines = Arrays.copyOf(lines, capacity);
      processes = Arrays.copyOf(processes, capacity);
      subjects = Arrays.copyOf(subjects, capacity);
      micros = Arrays.copyOf(micros, capacity);
    }
    ops[size] = op;
    lines[size] = line;
    processes[size] = process;
    subjects[size] = subject;
    micros[size] = timeMicros;
    if (note != null) {
      notes.put(size, note);
    }
    size++;
  }

  int size() {
    return size;
  }

  Op op(int step) {
    return ops[step];
  }

  int line(int step) {
    return lines[step];
  }

  int process(int step) {
    return processes[step];
  }

  /** The number of the flag that is set, or of the message that is sent or received. */
  int subject(int step) {
    return subjects[step];
  }

  /** The line's {@code t}, or {@link #NO_TIME}. */
  long micros(int step) {
    return micros[step];
  }

  @Nullable String note(int step) {
    return notes.get(step);
  }
}
