package io.cutwatch.watch;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds whether a glob matches any of many names. Once plain scans have cost enough, it tries only
 * the names that contain the glob's rarest <em>gram</em>, a run of a few characters.
 */
final class GlobIndex {
  private static final int COMPARISONS_BEFORE_INDEXING = 200_000;
  private static final int MAX_GRAM_CHARS = 6;
  private static final int BUCKET_BITS = 17;

  private final String[] names;
  private final Map<Integer, Grams> gramsByLength = new HashMap<>();
  private long comparisons;

  GlobIndex(Collection<String> names) {
    this.names = names.toArray(String[]::new);
  }

  /** How often a glob has been tried on a name. */
  long comparisons() {
    return comparisons;
  }

  boolean matchesAny(Glob glob) {
    Grams rarest = null;
    int from = 0;
    int to = names.length;
    if (comparisons > COMPARISONS_BEFORE_INDEXING) {
      for (String piece : glob.pieces()) {
        // Even lengths alone, since each length has an index of its own.
        int length = Math.min(MAX_GRAM_CHARS, piece.length() / 2 * 2);
        for (int at = 0; length > 0 && at + length <= piece.length(); at++) {
          Grams grams = gramsByLength.computeIfAbsent(length, chars -> new Grams(names, chars));
          int bucket = bucket(piece, at, length);
          if (grams.starts[bucket + 1] - grams.starts[bucket] < to - from) {
            rarest = grams;
            from = grams.starts[bucket];
            to = grams.starts[bucket + 1];
          }
        }
      }
    }
    for (int i = from; i < to; i++) {
      comparisons++;
      if (glob.matches(names[rarest == null ? i : rarest.holders[i]])) {
        return true;
      }
    }
    return false;
  }

  private static int bucket(String text, int from, int length) {
    int hash = 0;
    for (int i = from; i < from + length; i++) {
      hash = (hash + text.charAt(i)) * 0x9E3779B1;
    }
    return hash >>> (Integer.SIZE - BUCKET_BITS);
  }

  /** The names that hold the grams of one length, sorted by the gram's bucket. */
  private static final class Grams {
    final int[] starts = new int[(1 << BUCKET_BITS) + 1];
    final int[] holders;

    Grams(String[] names, int length) {
      for (String name : names) {
        for (int at = 0; at + length <= name.length(); at++) {
          starts[bucket(name, at, length)]++;
        }
      }
      for (int i = 1; i < starts.length; i++) {
        starts[i] += starts[i - 1];
      }
      holders = new int[starts[starts.length - 1]];
      for (int i = 0; i < names.length; i++) {
        for (int at = 0; at + length <= names[i].length(); at++) {
          holders[--starts[bucket(names[i], at, length)]] = i;
        }
      }
    }
  }
}
