package io.cutwatch.oracle;

import java.math.BigDecimal;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * One line of a trace.
 *
 * @param wallMicros as the process's clock shows it, so it may step back; null if untimed
 */
public record Step(String process, Op op, @Nullable Long wallMicros) {
  /** What the process does. */
  public sealed interface Op {}

  /**
   * Sets a flag, perhaps to the value that it has. A gauge gets the number, or is cleared. For a
   * flag, a number above 0 is a holder.
   */
  public record SetFlag(FlagId flag, boolean value, long number) implements Op {
    public SetFlag(FlagId flag, boolean value) {
      this(flag, value, 0);
    }
  }

  /** Sends a message that anyone may receive, any number of times. */
  public record Send(String message) implements Op {}

  /** Receives a message that an earlier step sent. */
  public record Receive(String message) implements Op {}

  /** The process dies and starts again with its clock. */
  public record Restart() implements Op {}

  /** The process closes its history. It is the process's last step. */
  public record End() implements Op {}

  public String toJson() {
    StringJoiner json = new StringJoiner(",", "{", "}").add(Syntax.jsonField("p", process));
    if (op instanceof SetFlag set) {
      json.add("\"op\":\"set\"").add(Syntax.jsonField("flag", set.flag().toString()));
      String number = set.value() ? Long.toString(set.number()) : "null";
      json.add("\"value\":" + (set.flag().isGauge() ? number : set.value()));
      if (!set.flag().isGauge() && set.number() > 0) {
        json.add("\"holder\":" + set.number());
      }
    } else if (op instanceof Send send) {
      json.add("\"op\":\"send\"").add(Syntax.jsonField("msg", send.message()));
    } else if (op instanceof Receive receive) {
      json.add("\"op\":\"recv\"").add(Syntax.jsonField("msg", receive.message()));
    } else {
      json.add(op instanceof Restart ? "\"op\":\"restart\"" : "\"op\":\"end\"");
    }
    if (wallMicros != null) {
      json.add("\"t\":" + BigDecimal.valueOf(wallMicros, 3).toPlainString());
    }
    return json.toString();
  }
}
