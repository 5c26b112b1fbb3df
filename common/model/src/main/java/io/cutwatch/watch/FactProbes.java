package io.cutwatch.watch;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The recipes open a probe named {@code facts-NAME-UUID} in each life of a process. */
public final class FactProbes {
  private static final String PREFIX = "facts-";
  private static final Pattern LIFE =
      Pattern.compile("-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\\z");

  private FactProbes() {}

  /** The part of a name that is the same in every life and every run. */
  public static String lastingName(String process) {
    if (!process.startsWith(PREFIX)) {
      return process;
    }
    Matcher life = LIFE.matcher(process);
    return life.find() ? process.substring(0, life.start()) : process;
  }
}
