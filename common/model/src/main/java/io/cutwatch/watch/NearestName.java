package io.cutwatch.watch;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds the name that a user probably meant. */
public final class NearestName {
  private NearestName() {}

  /**
   * Returns the other name that is fewest edits away, ignoring case, or null if none is close. The
   * answer does not depend on the candidates' order.
   */
  public static @Nullable String of(String name, Iterable<String> candidates) {
    String wanted = name.toLowerCase(Locale.ROOT);
    String nearest = null;
    int least = Math.max(1, (wanted.length() + 1) / 2);
    for (String candidate : candidates) {
      if (candidate.equals(name) || Math.abs(candidate.length() - name.length()) > least) {
        continue;
      }
      int edits = edits(wanted, candidate.toLowerCase(Locale.ROOT));
      boolean sharesSomething = edits < Math.max(wanted.length(), candidate.length());
      if (sharesSomething
          && (edits < least
              || (edits == least && (nearest == null || candidate.compareTo(nearest) < 0)))) {
        least = edits;
        nearest = candidate;
      }
    }
    return nearest;
  }

  /** What to add to a refusal of the name: the nearest in brackets, or nothing. */
  public static String hint(String name, Iterable<String> candidates) {
    String nearest = of(name, candidates);
    return nearest == null ? "" : " (did you mean " + Names.spell(nearest) + "?)";
  }

  /** Ignores case. */
  public static boolean isOneEditFrom(String one, String other) {
    return Math.abs(one.length() - other.length()) <= 1
        && edits(one.toLowerCase(Locale.ROOT), other.toLowerCase(Locale.ROOT)) == 1;
  }

  /** Insertions, deletions, substitutions and swaps of neighbours that turn a into b. */
  private static int edits(String a, String b) {
    int[] twoBack = new int[b.length() + 1];
    int[] previous = new int[b.length() + 1];
    int[] row = new int[b.length() + 1];
    for (int j = 0; j <= b.length(); j++) {
      row[j] = j;
    }
    for (int i = 1; i <= a.length(); i++) {
      int[] spare = twoBack;
      twoBack = previous;
      previous = row;
      row = spare;
      row[0] = i;
      for (int j = 1; j <= b.length(); j++) {
        int substitution = previous[j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
        row[j] = Math.min(substitution, Math.min(previous[j], row[j - 1]) + 1);
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          row[j] = Math.min(row[j], twoBack[j - 2] + 1);
        }
      }
    }
    return row[b.length()];
  }
}
