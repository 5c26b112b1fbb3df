package io.cutwatch.agent.flags;

import io.cutwatch.agent.rules.Comparison;
import io.cutwatch.agent.rules.Moment;
import io.cutwatch.agent.rules.Operand;
import io.cutwatch.agent.rules.Rule;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.Key;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries out one rule. Whatever goes wrong gives its flag up, and never reaches the program. */
final class ActingRule {
  final Rule rule;
  final RuledFlag flag;
  private final List<Test> tests;
  private final List<Reading> key;
  private final @Nullable Reading value;
  private final List<Reading> note;

  ActingRule(Rule rule, RuledFlag flag, Function<Operand, Reading> reading) {
    this.rule = rule;
    this.flag = flag;
    tests =
        rule.tests().stream()
            .map(test -> new Test(test, reading.apply(test.left()), reading.apply(test.right())))
            .toList();
    key = rule.key().stream().map(reading).toList();
    value = rule.value() == null ? null : reading.apply(rule.value());
    note = rule.note().stream().map(reading).toList();
  }

  /**
   * @param callsHolds takes a hold that must end with the present call
   */
  void act(Scene scene, List<Hold> callsHolds) {
    try {
      FlagState state = flag.state();
      if (state != null && applies(scene)) {
        change(state, scene, callsHolds);
      }
    } catch (InvocationTargetException e) {
      flag.giveUp(rule, "a method of its path threw " + e.getCause());
    } catch (ReflectiveOperationException e) {
      flag.giveUp(rule, String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      flag.giveUp(rule, "it met " + e);
    }
  }

  private boolean applies(Scene scene) throws ReflectiveOperationException {
    for (Test test : tests) {
      if (!test.passes(scene)) {
        return false;
      }
    }
    return true;
  }

  private void change(FlagState state, Scene scene, List<Hold> callsHolds)
      throws ReflectiveOperationException {
    String key = key(scene);
    String note = note(scene);
    long number = value == null ? 0 : value.numberIn(scene);
    flag.listener.beforeChange();
    switch (rule.action()) {
      case RAISE -> state.raise(key, note);
      case LOWER, CLEAR -> state.end(key, note);
      case GAUGE -> state.setGauge(key, number, note);
      case MARK -> state.hold(key, note).close();
      case RELEASE -> state.release(key, note);
      case HOLD -> {
        if (rule.moment() == Moment.DURING) {
          callsHolds.add(state.hold(key, note));
        } else {
          state.holdUntilReleased(key, note);
        }
      }
    }
    flag.listener.afterChange();
  }

  private String key(Scene scene) throws ReflectiveOperationException {
    if (key.isEmpty()) {
      return "";
    }
    Object[] parts = new Object[key.size()];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = key.get(i).keyPartIn(scene);
    }
    return Key.of(parts);
  }

  private @Nullable String note(Scene scene) throws ReflectiveOperationException {
    if (note.isEmpty()) {
      return null;
    }
    var words = new StringJoiner(" ");
    for (Reading word : note) {
      words.add(String.valueOf(word.spelledIn(scene)));
    }
    return words.toString();
  }

  private record Test(Comparison comparison, Reading left, Reading right) {
    boolean passes(Scene scene) throws ReflectiveOperationException {
      int order =
          comparison.isOrdering()
              ? Long.compare(left.numberIn(scene), right.numberIn(scene))
              : compareAsText(scene);
      return switch (comparison.operator()) {
        case "==" -> order == 0;
        case "!=" -> order != 0;
        case "<" -> order < 0;
        case "<=" -> order <= 0;
        case ">" -> order > 0;
        default -> order >= 0;
      };
    }

    /** Text that the left side can never be would make the rule act always or never. */
    private int compareAsText(Scene scene) throws ReflectiveOperationException {
      Object actual = left.in(scene);
      String expected = String.valueOf(right.spelledIn(scene));
      if (!comparison.right().isPath() && !canBe(actual, expected)) {
        throw new ReflectiveOperationException(comparison.left() + " can never be " + expected);
      }
      return (actual instanceof Enum<?> constant ? constant.name() : String.valueOf(actual))
          .compareTo(expected);
    }

    private static boolean canBe(@Nullable Object actual, String text) {
      if (actual == null || text.equals("null")) {
        return true;
      }
      if (actual instanceof Enum<?> constant) {
        for (Enum<?> other : constant.getDeclaringClass().getEnumConstants()) {
          if (other.name().equals(text)) {
            return true;
          }
        }
        return false;
      }
      boolean isTruth = text.equals("true") || text.equals("false");
      return actual instanceof String || isTruth == (actual instanceof Boolean);
    }
  }
}
