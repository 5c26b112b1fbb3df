package io.cutwatch.model;

/**
 * What went wrong with a run apart from its verdicts, which a report must not hide behind them.
 *
 * @param subject {@link #PROGRAM}, {@link #DEBUGGER}, or the name of a watch that was refused
 */
public record RunError(String subject, String message) {
  public static final String PROGRAM = "(the program)";
  public static final String DEBUGGER = "(the debugger)";
}
