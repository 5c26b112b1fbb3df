package io.cutwatch.load.tidewater;

/**
 * The short phases of a run that measures the library's cost: even ones without the library, odd
 * ones with it. A pair divides a second, so a message that lags by whole seconds stays in its kind.
 */
public final class Phases {
  public static final long PHASE_MICROS = 250_000;

  /** The start of a phase is not measured, since messages of the one before are still arriving. */
  public static final long SETTLING_MICROS = 50_000;

  private Phases() {}

  public static boolean usesLibrary(long micros) {
    return micros / PHASE_MICROS % 2 == 1;
  }
}
