package io.cutwatch.agent.rules;

import io.cutwatch.model.BadInputException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A method or a field, as in {@code org.example.Log.append(long, String)}.
 *
 * @param parameters null if the rule gives none
 */
public record Member(String type, String name, @Nullable List<String> parameters) {
  private static final String CONSTRUCTOR = "new";
  private static final Pattern FORM =
      Pattern.compile("([\\p{L}\\p{N}_$.]+)\\.([\\p{L}\\p{N}_$]+) *(?:\\(([^()]*)\\))?");
  private static final Pattern COMMA = Pattern.compile(",");

  static Member parse(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new BadInputException(
          "expected a class and its member, such as org.example.Server.start, not `" + text + "`");
    }
    String list = form.group(3);
    return new Member(
        form.group(1),
        form.group(2),
        list == null
            ? null
            : COMMA
                .splitAsStream(list)
                .map(String::strip)
                .filter(type -> !type.isEmpty())
                .toList());
  }

  public boolean isConstructor() {
    return name.equals(CONSTRUCTOR);
  }

  @Override
  public String toString() {
    return type
        + "."
        + name
        + (parameters == null ? "" : "(" + String.join(", ", parameters) + ")");
  }
}
