package io.cutwatch.shiviz;

import org.jspecify.annotations.Nullable;

/**
 * How to read a log.
 *
 * @param regex matches one event; if null, a file's header gives it, or else it is GoVector's
 * @param delimiter matches the start of each execution; if null, a file's header may give it
 * @param execution the label or number of the execution to read, if there are several
 * @param timeFormat see {@link TimeFormat}; if null, the log's times are not read
 */
public record LogFormat(
    @Nullable String regex,
    @Nullable String delimiter,
    @Nullable String execution,
    @Nullable String timeFormat) {
  public static final String GOVECTOR = "(?<host>\\S*) (?<clock>{.*})\\n(?<event>.*)";
  public static final LogFormat DEFAULT = new LogFormat(null, null, null, null);
}
