package io.cutwatch.checker.base;

/**
 * How the keys that a term's processes have set compare with its number of parts. Each outweighs
 * those before it.
 */
public enum PartsSeen {
  NO_KEY,
  ONLY_OTHER_NUMBERS,
  ITS_NUMBER;

  public PartsSeen and(PartsSeen other) {
    return compareTo(other) < 0 ? other : this;
  }
}
