package io.cutwatch.probe;

import java.util.StringJoiner;

/** Makes keys with parts, which a watch takes apart as in {@code writing[$account,$token]}. */
public final class Key {
  private Key() {}

  /**
   * Joins the parts' texts with commas. A comma within a part becomes {@code %2C}. So that
   * different parts stay different, the {@code %} of a {@code %2C} or {@code %25} becomes {@code
   * %25}.
   */
  public static String of(Object... parts) {
    StringJoiner key = new StringJoiner(",");
    for (Object part : parts) {
      key.add(
          String.valueOf(part).replace("%25", "%2525").replace("%2C", "%252C").replace(",", "%2C"));
    }
    return key.toString();
  }
}
