package io.cutwatch.shiviz;

import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The slips that make a pattern look right and match nothing. They are named, never applied. */
final class PatternSlips {
  /** A pattern without its slips, and what they were. */
  record Correction(String source, String cause) {}

  private record Slip(Pattern form, String replacement, String cause) {
    Slip(String form, String replacement, String cause) {
      this(Pattern.compile(form), replacement, cause);
    }
  }

  private static final List<Slip> SLIPS =
      List.of(
          new Slip(
              "^r?[‘’“”„`'\"](.+)[‘’“”`'\"]$",
              "$1",
              "its quotes are part of it, as YAML's are straight and single"),
          new Slip("^/(.+)/[dgimsuy]*$", "$1", "its slashes are part of it"),
          new Slip("[‘’]", "'", "it has a curly quote"),
          new Slip("[“”]", "\"", "it has a curly quote"),
          new Slip("[\\u2010-\\u2015\\u2212]", "-", "it has a dash that is no hyphen"),
          new Slip("[\\p{Zs}&&[^ ]]", " ", "it has a no-break or other special space"),
          new Slip("\\p{Cf}", "", "it has an invisible character"),
          new Slip("\\\\\\\\", "\\\\", "its backslashes are doubled"),
          new Slip("^\\\\A", "^", "JavaScript writes \\A as ^"),
          new Slip("\\\\[zZ]$", "\\$", "JavaScript writes \\z as $"));

  private static final Pattern WIDE_ESCAPE = Pattern.compile("\\\\u(?!00[0-7])(\\p{XDigit}{4})");

  private PatternSlips() {}

  /** With the characters outside ASCII in place of their escapes. */
  static String unescaped(String source) {
    return WIDE_ESCAPE
        .matcher(source)
        .replaceAll(escape -> Character.toString(Integer.parseInt(escape.group(1), 16)));
  }

  /** Null if the pattern has none. */
  static @Nullable Correction correct(String source) {
    String corrected = source;
    StringBuilder causes = new StringBuilder();
    for (Slip slip : SLIPS) {
      String next = slip.form().matcher(corrected).replaceAll(slip.replacement());
      if (!next.equals(corrected)) {
        causes.append(causes.isEmpty() ? "" : ", and ").append(slip.cause());
        corrected = next;
      }
    }
    String inNfc = Normalizer.normalize(unescaped(corrected), Normalizer.Form.NFC);
    if (causes.isEmpty() && !inNfc.equals(unescaped(corrected))) {
      return new Correction(
          inNfc, "text is compared in Unicode NFC, which replaces what it escapes");
    }
    return causes.isEmpty() ? null : new Correction(corrected, causes.toString());
  }
}
