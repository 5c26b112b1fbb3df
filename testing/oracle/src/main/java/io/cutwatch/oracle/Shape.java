package io.cutwatch.oracle;

/** Upper limits on a generated scenario. The seed picks the sizes and all rates within them. */
public record Shape(int processes, int steps, int keys, int watches) {
  /** Small enough for brute force. */
  public static final Shape TINY = new Shape(4, 22, 2, 5);

  public static final Shape SMALL = new Shape(6, 200, 4, 6);
  public static final Shape MEDIUM = new Shape(12, 4_000, 20, 6);

  /** Tens of thousands of steps for each process. */
  public static final Shape LONG = new Shape(6, 300_000, 200, 5);

  /** Many holders of each key. */
  public static final Shape CROWD = new Shape(40, 60_000, 6, 4);
}
