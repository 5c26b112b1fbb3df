package io.cutwatch.launch;

import io.cutwatch.api.Report;
import io.cutwatch.api.Result;

/** What the {@code cutwatch} command exits with. */
public final class ExitStatus {
  /** Every watch passed, or a command that gives no verdict did its job. */
  public static final int OK = 0;

  /** A watch failed: it was detected, or else it was expected to be and never held. */
  public static final int DETECTED = 1;

  public static final int BAD_INPUT = 2;
  public static final int INCOMPLETE = 3;

  /** The debugger itself failed. */
  public static final int FAILED = 4;

  /** The program under {@code run} failed, and nothing was detected. */
  public static final int PROGRAM_FAILED = 5;

  /** As after SIGTERM. The launcher script puts in the number of the signal that it got. */
  public static final int CUT_SHORT = 143;

  private ExitStatus() {}

  public static int of(Report report) {
    if (report.result() == Result.FAILED) {
      return DETECTED;
    }
    // A watch may be refused only because the program failed before its process began.
    if (report.programFailed()) {
      return PROGRAM_FAILED;
    }
    if (!report.errors().isEmpty()) {
      return BAD_INPUT;
    }
    return report.result() == Result.PASSED && !report.cutShort() ? OK : INCOMPLETE;
  }
}
