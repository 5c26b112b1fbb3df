package io.cutwatch.trace;

import io.cutwatch.history.Caveats;
import io.cutwatch.watch.FlagName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds a trace for a reader of another format, which gives the steps in a possible order. */
public final class Script {
  public static final long NO_TIME = Steps.NO_TIME;

  private final String file;
  private final List<String> roster;
  private final Steps steps = new Steps();
  private final Map<FlagName, Integer> flags = new LinkedHashMap<>();
  private int messageCount;
  private int process;
  private int line;
  private long micros = NO_TIME;

  public Script(String file, List<String> roster) {
    this.file = file;
    this.roster = List.copyOf(roster);
  }

  /** Says whose the next steps are, by place on the roster, and gives their line and time. */
  public void at(int nextProcess, int nextLine, long nextMicros) {
    process = nextProcess;
    line = nextLine;
    micros = nextMicros;
  }

  public void set(FlagName flag, boolean value, @Nullable String note) {
    add(value ? Op.RAISE : Op.LOWER, numberOf(flag), note);
  }

  /** From here, the flag may be false where this process has it true. */
  public void mayBeFalse(String flag) {
    set(new FlagName(Caveats.mayBeFalse(flag), null), true, null);
  }

  /** A marker for {@link #build}: the flag may be true wherever a process has it false. */
  public static String mayBeTrue(String flag) {
    return Caveats.mayBeTrue(flag);
  }

  /** A hold that ends at once. */
  public void mark(FlagName flag, @Nullable String note) {
    add(Op.BEGIN_HOLD, numberOf(flag), note);
    steps.addValue(0);
    add(Op.END_HOLD, numberOf(flag), null);
    steps.addValue(0);
  }

  private int numberOf(FlagName flag) {
    return flags.computeIfAbsent(flag, added -> flags.size());
  }

  /** Returns the number by which any process may receive the message. */
  public int send() {
    add(Op.SEND, messageCount, null);
    return messageCount++;
  }

  public void receive(int message) {
    add(Op.RECV, message, null);
  }

  /** From here the process's history is lost, and no interval holds. */
  public void beginGap() {
    add(Op.BEGIN_GAP, 0, null);
  }

  /** From here its flags are known again, with the values that they were last given. */
  public void endGap() {
    add(Op.END_GAP, 0, null);
  }

  /** The process lived at the present time, even if it does nothing else then. */
  public void alive() {
    add(Op.ALIVE, 0, null);
  }

  public void end() {
    add(Op.END, 0, null);
  }

  /** {@code markers} are flags that every process declares, and that no step sets. */
  public Trace build(List<String> markers) {
    return new Trace(
        file, roster, List.copyOf(flags.keySet()), messageCount, steps, new Kinds(), markers);
  }

  private void add(Op op, int subject, @Nullable String note) {
    steps.add(line, process, op, subject, micros, note);
  }
}
