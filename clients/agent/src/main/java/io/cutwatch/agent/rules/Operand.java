package io.cutwatch.agent.rules;

import io.cutwatch.model.BadInputException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Text, or a path into the program such as {@code $this.term} or {@code $1.getId()}.
 *
 * @param root the text, or the path's start with its {@code $}
 * @param steps the names of fields, and of methods with their {@code ()}
 */
public record Operand(String root, boolean isPath, List<String> steps) {
  public static final String THIS = "$this";
  public static final String RESULT = "$result";
  public static final String THROWN = "$thrown";
  public static final String VALUE = "$value";

  private static final Pattern PATH =
      Pattern.compile(
          "(\\$(?:this|result|thrown|value|[1-9][0-9]{0,2}))((?:\\.[\\p{L}\\p{N}_$]++(?:\\(\\))?+)*+)");
  private static final Pattern DOT = Pattern.compile("\\.");

  static Operand parse(String text) {
    if (!text.startsWith("$")) {
      // A path that lacks its $ would give every call the same key.
      if (text.contains("$")
          || text.contains("(")
          || text.matches("(this|result|thrown|value)(\\..*)?")) {
        throw notAPath(text);
      }
      return new Operand(text, false, List.of());
    }
    Matcher path = PATH.matcher(text);
    if (!path.matches()) {
      throw notAPath(text);
    }
    return new Operand(path.group(1), true, DOT.splitAsStream(path.group(2)).skip(1).toList());
  }

  private static BadInputException notAPath(String text) {
    return new BadInputException(
        "`"
            + text
            + "` is no path: begin with $this, $1, $2, $result, $thrown or $value, and go on with"
            + " .field or .method()");
  }

  void requireNumber() {
    if (!isPath && !root.matches("-?[0-9]{1,18}")) {
      throw new BadInputException("expected a whole number or a path, not `" + root + "`");
    }
  }

  /** The number of the argument at which the path starts, from 1, or else 0. */
  public int argument() {
    return isPath && Character.isDigit(root.charAt(1)) ? Integer.parseInt(root.substring(1)) : 0;
  }

  public boolean startsAt(String pathRoot) {
    return isPath && root.equals(pathRoot);
  }

  @Override
  public String toString() {
    return steps.isEmpty() ? root : root + "." + String.join(".", steps);
  }
}
