package io.cutwatch.watch;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A key that commas divide, as in {@code [$i,$x]}. It stands only for keys with just so many parts.
 *
 * @param parts two or more, each a {@link Name} or a {@link Variable}, and not all names
 */
public record KeyParts(List<Operand> parts) implements Operand {
  public static List<String> split(String key) {
    return List.of(key.split(",", -1));
  }

  /** Any other key is its own only part. */
  public static List<Operand> partsOf(Operand key) {
    return key instanceof KeyParts divided ? divided.parts : List.of(key);
  }

  /** The text of a name, a variable or a key with parts, given the values of the variables. */
  public static String textOf(Operand key, Function<Variable, String> values) {
    return partsOf(key).stream()
        .map(
            part ->
                part instanceof Variable variable ? values.apply(variable) : ((Name) part).text())
        .collect(Collectors.joining(","));
  }

  /** Whether some values of its variables make it this key. */
  public boolean fits(String key) {
    List<String> values = split(key);
    if (values.size() != parts.size()) {
      return false;
    }
    for (int i = 0; i < values.size(); i++) {
      Operand part = parts.get(i);
      String wanted = part instanceof Name name ? name.text() : values.get(parts.indexOf(part));
      if (!wanted.equals(values.get(i))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public String toString() {
    return parts.stream().map(Operand::toString).collect(Collectors.joining(","));
  }
}
