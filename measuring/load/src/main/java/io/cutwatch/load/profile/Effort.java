package io.cutwatch.load.profile;

/**
 * What some threads have used, by the kernel's account.
 *
 * @param runnableSeconds the time for which they were ready, and had no core
 * @param turns how often they were put on a core
 */
public record Effort(
    double computingSeconds, double kernelSeconds, double runnableSeconds, long turns) {
  static final Effort NONE = new Effort(0, 0, 0, 0);

  double cpuSeconds() {
    return computingSeconds + kernelSeconds;
  }

  Effort plus(Effort other) {
    return plus(other, 1);
  }

  Effort minus(Effort other) {
    return plus(other, -1);
  }

  private Effort plus(Effort other, int sign) {
    return new Effort(
        computingSeconds + sign * other.computingSeconds,
        kernelSeconds + sign * other.kernelSeconds,
        runnableSeconds + sign * other.runnableSeconds,
        turns + sign * other.turns);
  }
}
