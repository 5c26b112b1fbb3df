package io.cutwatch.model;

/** A run's spread is the number of shares into which its checking is divided. */
public final class Spread {
  public static final int MAX = 1024;

  private Spread() {}
}
