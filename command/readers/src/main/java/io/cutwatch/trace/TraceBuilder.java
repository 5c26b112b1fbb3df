package io.cutwatch.trace;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Names;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Numbers the processes, flags and messages of a trace, and refuses what could not happen. */
final class TraceBuilder {
  static final int MAX_LINES = 1_000_000_000;

  private static final int LINES_PER_PROGRESS = 1 << 16;

  private final String file;
  private final IntConsumer progress;
  private final Steps steps = new Steps();
  private final Numbering<String> processes = new Numbering<>();
  private final Numbering<FlagName> flags = new Numbering<>();
  private final Numbering<String> holders = new Numbering<>();
  private final Kinds kinds = new Kinds();
  private final Messages messages = new Messages();
  private final Map<Integer, Integer> lineOfEnd = new HashMap<>();

  TraceBuilder(String file, IntConsumer progress) {
    this.file = file;
    this.progress = progress;
  }

  void add(Line line) {
    if (line.number > MAX_LINES) {
      throw new BadInputException("a trace has at most " + MAX_LINES + " lines");
    }
    String name = required(line.process, "p");
    int process = processes.numberOf(name, text -> Names.normalize(text, "the process name"));
    Op op = op(line);
    Integer ended = lineOfEnd.isEmpty() ? null : lineOfEnd.remove(process);
    if (ended != null && op != Op.RESTART) {
      throw new BadInputException(
          "process "
              + Names.spell(name)
              + " ended on line "
              + ended
              + ", and only a restart may follow its end");
    }
    if (op == Op.END) {
      lineOfEnd.put(process, line.number);
    }
    int subject =
        switch (op) {
          case RAISE, LOWER, BEGIN_HOLD, END_HOLD -> changed(line, false);
          case SET_GAUGE, CLEAR_GAUGE -> changed(line, true);
          case SEND -> send(required(line.message, "msg"), line.number);
          case RECV -> receive(required(line.message, "msg"));
          default -> 0;
        };
    steps.add(line.number, process, op, subject, line.micros, line.note);
    if (op == Op.SET_GAUGE) {
      steps.addValue(line.gaugeValue);
    } else if (op == Op.BEGIN_HOLD || op == Op.END_HOLD) {
      steps.addValue(holders.numberOf(required(line.holder, "holder"), Function.identity()));
    }
    if (steps.size() % LINES_PER_PROGRESS == 0) {
      progress.accept(line.number);
    }
  }

  Trace build() {
    return new Trace(
        file, processes.values(), flags.values(), messages.size(), steps, kinds, List.of());
  }

  private static Op op(Line line) {
    String op = required(line.op, "op");
    return switch (op) {
      case "set" -> change(line);
      case "send" -> Op.SEND;
      case "recv" -> Op.RECV;
      case "end" -> Op.END;
      case "restart" -> Op.RESTART;
      default ->
          throw new BadInputException(
              "unknown op " + Names.excerpt(op) + ": it must be set, send, recv, end or restart");
    };
  }

  private static Op change(Line line) {
    Op change = required(line.change, "value");
    if (line.holder == null) {
      return change;
    }
    return switch (change) {
      case RAISE -> Op.BEGIN_HOLD;
      case LOWER -> Op.END_HOLD;
      default ->
          throw new BadInputException("a gauge has no holder: the value must be true or false");
    };
  }

  private int changed(Line line, boolean gauge) {
    int number = flags.numberOf(required(line.flag, "flag"), FlagName::parse);
    kinds.note(number, gauge, line);
    return number;
  }

  private int send(String id, int line) {
    int earlier = messages.find(id);
    if (earlier != Messages.UNKNOWN) {
      throw new BadInputException(
          "duplicate message "
              + Names.excerpt(id)
              + ": already sent on line "
              + messages.line(earlier));
    }
    return messages.add(id, line);
  }

  private int receive(String id) {
    int sent = messages.find(id);
    if (sent == Messages.UNKNOWN) {
      throw new BadInputException(
          "message " + Names.excerpt(id) + " is received, but no earlier line sends it");
    }
    return sent;
  }

  private static <T> T required(@Nullable T value, String field) {
    if (value == null) {
      throw new BadInputException("the field \"" + field + "\" is missing");
    }
    return value;
  }

  /** Gives each value a number, however it is spelled, and parses each spelling once. */
  private static final class Numbering<T> {
    private final Map<String, Integer> bySpelling = new HashMap<>();
    private final Map<T, Integer> byValue = new LinkedHashMap<>();

    int numberOf(String spelling, Function<String, T> parser) {
      Integer number = bySpelling.get(spelling);
      if (number == null) {
        number = byValue.computeIfAbsent(parser.apply(spelling), value -> byValue.size());
        bySpelling.put(spelling, number);
      }
      return number;
    }

    List<T> values() {
      return List.copyOf(byValue.keySet());
    }
  }
}
