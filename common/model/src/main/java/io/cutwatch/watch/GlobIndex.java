package io.cutwatch.watch;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds which of many names a glob matches. Once plain scans have cost enough, it tries only the
 * names that contain the glob's rarest <em>gram</em>, a run of a few characters. Thread-safe.
 */
public final class GlobIndex {
  private static final int COMPARISONS_BEFORE_INDEXING = 200_000;
  private static final int MAX_GRAM_CHARS = 6;
  private static final int BUCKET_BITS = 17;

  private final String[] names;

  /** A checker keeps its run's index, and nothing sets heap aside for it. */
  private final Map<Integer, SoftReference<Grams>> gramsByLength = new HashMap<>();

  private long comparisons;

  public GlobIndex(Collection<String> names) {
    this.names = names.toArray(String[]::new);
  }

  /** How often a glob has been tried on a name. */
  public synchronized long comparisons() {
    return comparisons;
  }

  public boolean matchesAny(Glob glob) {
    return !find(glob, 1).isEmpty();
  }

  /** In the order in which the names were given. */
  public List<String> matching(Glob glob) {
    return find(glob, Integer.MAX_VALUE);
  }

  private synchronized List<String> find(Glob glob, int most) {
    Grams rarest = null;
    int from = 0;
    int to = names.length;
    if (comparisons > COMPARISONS_BEFORE_INDEXING) {
      for (String piece : glob.pieces()) {
        // Even lengths alone, since each length has an index of its own.
        int length = Math.min(MAX_GRAM_CHARS, piece.length() / 2 * 2);
        for (int at = 0; length > 0 && at + length <= piece.length(); at++) {
          Grams grams = grams(length);
          int bucket = bucket(piece, at, length);
          if (grams.starts[bucket + 1] - grams.starts[bucket] < to - from) {
            rarest = grams;
            from = grams.starts[bucket];
            to = grams.starts[bucket + 1];
          }
        }
      }
    }
    List<String> found = new ArrayList<>();
    int last = -1;
    for (int i = from; i < to && found.size() < most; i++) {
      comparisons++;
      int place = rarest == null ? i : rarest.holders[i];
      // A name is in a bucket once for each of its grams that is.
      if (place != last && glob.matches(names[place])) {
        found.add(names[place]);
      }
      last = place;
    }
    return found;
  }

  private Grams grams(int length) {
    SoftReference<Grams> kept = gramsByLength.get(length);
    Grams grams = kept == null ? null : kept.get();
    if (grams == null) {
      grams = new Grams(names, length);
      gramsByLength.put(length, new SoftReference<>(grams));
    }
    return grams;
  }

  private static int bucket(String text, int from, int length) {
    int hash = 0;
    for (int i = from; i < from + length; i++) {
      hash = (hash + text.charAt(i)) * 0x9E3779B1;
    }
    return hash >>> (Integer.SIZE - BUCKET_BITS);
  }

  /** The names that hold the grams of one length, sorted by the gram's bucket and then by place. */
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
      for (int i = names.length - 1; i >= 0; i--) {
        for (int at = 0; at + length <= names[i].length(); at++) {
          holders[--starts[bucket(names[i], at, length)]] = i;
        }
      }
    }
  }
}
