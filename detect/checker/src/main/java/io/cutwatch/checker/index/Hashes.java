package io.cutwatch.checker.index;

/** 64-bit hashes. Instance ids are made of them and are stored, so they must never change. */
public final class Hashes {
  private Hashes() {}

  /** The finalizer of SplitMix64. */
  public static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  public static long of(long seed, String text) {
    long hash = mix(seed) + text.length();
    long word = 0;
    for (int i = 0; i < text.length(); i++) {
      word = word << Character.SIZE | text.charAt(i);
      if (i % 4 == 3) {
        hash = mix(hash) ^ word;
        word = 0;
      }
    }
    return mix(mix(hash) ^ word);
  }
}
