package io.cutwatch.checker.index;

/** Two words that stand for a key: a number exactly, and a text by a hash. Bases store them. */
public final class KeyPrint {
  private static final long HIGH_SEED = 0x9e3779b97f4a7c15L;
  private static final long LOW_SEED = 0x2545f4914f6cdd1dL;

  private KeyPrint() {}

  /** Well mixed. */
  public static long high(Key key) {
    return key.wordCount() == 0 ? Hashes.mix(HIGH_SEED + key.number()) : hash(HIGH_SEED, key);
  }

  /** The key's number, or negative. */
  public static long low(Key key) {
    return key.wordCount() == 0 ? key.number() : hash(LOW_SEED, key) | Long.MIN_VALUE;
  }

  private static long hash(long seed, Key key) {
    long hash = seed;
    for (int i = 0; i < key.wordCount(); i++) {
      hash = Hashes.mix(hash ^ key.word(i));
    }
    return hash;
  }
}
