package io.cutwatch.trace;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The lines of a trace as columns, 24 bytes a line, or 32 up to the last that sets a gauge or has a
 * holder.
 */
final class Steps {
  static final long NO_TIME = Long.MIN_VALUE;

  private static final Op[] OPS = Op.values();

  private final Map<Integer, String> notes = new HashMap<>();
  private final Column linesAndOps = new Column();
  private final Column processesAndSubjects = new Column();
  private final Column micros = new Column();
  private final Column values = new Column();

  @SuppressWarnings("EnumOrdinal") // It never leaves the process.
  void add(int line, int process, Op op, int subject, long timeMicros, @Nullable String note) {
    if (note != null) {
      notes.put(size(), note);
    }
    linesAndOps.add(line, op.ordinal());
    processesAndSubjects.add(process, subject);
    micros.add(timeMicros);
  }

  /** Gives the latest step its gauge's value, or the number of its holder. */
  void addValue(long value) {
    while (values.size() < size()) {
      values.add(value);
    }
  }

  long value(int step) {
    return values.get(step);
  }

  int size() {
    return (int) micros.size();
  }

  Op op(int step) {
    return OPS[linesAndOps.low(step)];
  }

  int line(int step) {
    return linesAndOps.high(step);
  }

  int process(int step) {
    return processesAndSubjects.high(step);
  }

  /** The number of the flag that is set, or of the message that is sent or received. */
  int subject(int step) {
    return processesAndSubjects.low(step);
  }

  /** The line's {@code t}, or {@link #NO_TIME}. */
  long micros(int step) {
    return micros.get(step);
  }

  @Nullable String note(int step) {
    return notes.isEmpty() ? null : notes.get(step);
  }
}
