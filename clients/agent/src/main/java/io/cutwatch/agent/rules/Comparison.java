package io.cutwatch.agent.rules;

import io.cutwatch.model.BadInputException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One test of a rule's {@code if}. A bare path is compared with {@code true}. */
public record Comparison(Operand left, String operator, Operand right) {
  private static final Pattern FORM =
      Pattern.compile(
          "(\\$[^\\s=!<>]*+)(?:\\s*(==|!=|<=|>=|<|>)\\s*(?:'([^']*)'|\"([^\"]*)\"|([^\\s=<>'\"]+)))?");

  static Comparison parse(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new BadInputException(
          "expected a test such as `$value == LEADER` or `$result`, or a list of them, not `"
              + text
              + "`");
    }
    Operand left = Operand.parse(form.group(1));
    if (form.group(2) == null) {
      return new Comparison(left, "==", Operand.parse("true"));
    }
    String quoted = form.group(3) != null ? form.group(3) : form.group(4);
    var comparison =
        new Comparison(
            left,
            form.group(2),
            quoted != null ? new Operand(quoted, false, List.of()) : Operand.parse(form.group(5)));
    if (comparison.isOrdering()) {
      comparison.right.requireNumber();
    }
    return comparison;
  }

  public boolean isOrdering() {
    return !operator.equals("==") && !operator.equals("!=");
  }

  @Override
  public String toString() {
    return left + " " + operator + " " + right;
  }
}
