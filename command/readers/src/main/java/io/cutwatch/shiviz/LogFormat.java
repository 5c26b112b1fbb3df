package io.cutwatch.shiviz;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read a log.
 *
 * @param regex matches one event; if null, a file's header gives it, or else it is GoVector's
 * @param delimiter matches the start of each execution; if null, a file's header may give it
 * @param execution the label or number of the execution to read, if there are several
 * @param timeFormat see {@link TimeFormat}; if null, the log's times are not read
 * @param ignore each is found in unread text that is no part of any event
 */
public record LogFormat(
    @Nullable String regex,
    @Nullable String delimiter,
    @Nullable String execution,
    @Nullable String timeFormat,
    List<String> ignore) {
  public static final String GOVECTOR = "(?<host>\\S*) (?<clock>{.*})\\n(?<event>.*)";
  public static final LogFormat DEFAULT = new LogFormat(null, null, null, null, List.of());
}
