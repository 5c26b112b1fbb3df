package io.cutwatch.checker.index;

import org.jspecify.annotations.Nullable;

/** The words of recent events' keys that are no numbers. */
final class KeyTexts extends Window {
  KeyTexts(WindowBudget budget) {
    super(1, budget);
    end = 1;
  }

  /** The window's words are in no order, and are never searched. */
  @Override
  long highest() {
    return 0;
  }

  /** Returns where it is. */
  long add(Key key) {
    reserve(key.wordCount());
    long place = end;
    for (int i = 0; i < key.wordCount(); i++) {
      words[(int) (place + i) & mask] = key.word(i);
    }
    end += key.wordCount();
    return place;
  }

  /** Null if the key has been overwritten. */
  @Nullable Key get(long place) {
    if (place <= first()) {
      noteMiss();
      return null;
    }
    long[] own = new long[Key.wordCount(words[(int) place & mask])];
    for (int i = 0; i < own.length; i++) {
      own[i] = words[(int) (place + i) & mask];
    }
    return Key.ofWords(own);
  }
}
