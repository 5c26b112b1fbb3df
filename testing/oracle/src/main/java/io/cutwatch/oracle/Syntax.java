package io.cutwatch.oracle;

import java.util.regex.Pattern;

/** Writes names as watches and traces spell them. Names hold no quote or backslash. */
final class Syntax {
  private static final Pattern BARE = Pattern.compile("[\\p{L}\\p{M}0-9_.:/*-]+");

  private Syntax() {}

  static String name(String text) {
    return BARE.matcher(text).matches() ? text : '"' + text + '"';
  }

  static String jsonField(String field, String text) {
    return '"' + field + "\":\"" + text.replace("\"", "\\\"") + '"';
  }
}
