package io.cutwatch.agent.rules;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One rule of a file.
 *
 * @param place the file and the line
 * @param flag the name of its flag or gauge
 * @param tests it acts only if all are true
 * @param key the key's parts, or none for a plain flag
 */
public record Rule(
    String place,
    Action action,
    String flag,
    Moment moment,
    Member member,
    List<Comparison> tests,
    List<Operand> key,
    @Nullable Operand value,
    List<Operand> note) {

  public Stream<Operand> operands() {
    return Stream.of(
            tests.stream().flatMap(test -> Stream.of(test.left(), test.right())),
            key.stream(),
            Stream.ofNullable(value),
            note.stream())
        .flatMap(operands -> operands);
  }

  public boolean uses(String pathRoot) {
    return operands().anyMatch(operand -> operand.startsAt(pathRoot));
  }

  /** Whether both are about one flag, or one gauge. */
  public boolean sharesFlagWith(Rule other) {
    return flag.equals(other.flag) && action.isOfGauge() == other.action.isOfGauge();
  }

  @Override
  public String toString() {
    return (action + " " + flag + (key.isEmpty() ? "" : key))
        + (value == null ? "" : " = " + value)
        + (", " + moment + " " + member)
        + (tests.isEmpty() ? "" : ", if " + tests);
  }
}
