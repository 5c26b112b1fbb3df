package io.cutwatch.cli.options;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.model.BadInputException;
import io.cutwatch.report.Units;
import io.cutwatch.shiviz.FlagRule;
import io.cutwatch.shiviz.FlagsFile;
import io.cutwatch.shiviz.Log;
import io.cutwatch.shiviz.LogFormat;
import io.cutwatch.shiviz.LogText;
import io.cutwatch.trace.Trace;
import io.cutwatch.watch.Watch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code check} reads a ShiViz or GoVector log. */
public final class LogOptions {
  private static final int MAX_GAPS_TOLD = 10;

  @Option(
      names = "--flags",
      required = true,
      paramLabel = "FILE",
      description = "The patterns that raise and lower flags.")
  Path flagsFile;

  @Option(
      names = "--regex",
      paramLabel = "REGEX",
      description = "Matches one event. Default: the log's header, or else GoVector's.")
  @Nullable String regex;

  @Option(
      names = "--delimiter",
      paramLabel = "REGEX",
      description = "Matches the start of each execution. Default: the log's header.")
  @Nullable String delimiter;

  @Option(
      names = "--execution",
      paramLabel = "N|LABEL",
      description = "The execution to check, if the log has several.")
  @Nullable String execution;

  @Option(
      names = "--ignore",
      paramLabel = "REGEX",
      description =
          "Is found in text between events, such as a console's echo, that changes no flag. May be"
              + " repeated.")
  List<String> ignore = new ArrayList<>();

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description =
          "Of the group timestamp, date or time: ns, us, ms, s, iso, or a pattern such as"
              + " 'yyyy-MM-dd HH:mm:ss.SSS'.")
  public @Nullable String timeFormat;

  public Trace read(
      List<Path> files, List<Watch> watches, @Nullable Long sinceMicros, IntConsumer progress)
      throws IOException {
    if (sinceMicros != null && timeFormat == null) {
      throw new BadInputException("--since needs the log's times: give --time-format");
    }
    Map<String, FlagRule> rules = FlagsFile.read(flagsFile);
    List<LogText> texts = new ArrayList<>();
    for (Path file : files) {
      texts.add(
          file.toString().equals("-")
              ? LogText.read(System.in, "standard input")
              : LogText.read(file));
    }
    LogFormat format = new LogFormat(regex, delimiter, execution, timeFormat, ignore);
    Log log = Log.read(texts, format, rules, watches, progress);
    if (sinceMicros != null && log.dayless() && sinceMicros >= TimeUnit.DAYS.toMicros(2)) {
      throw new BadInputException(
          "--since has a date, and the log's times have none: write it as 1970-01-01T12:30:00Z,"
              + " or with 1970-01-02 after the log's midnight");
    }
    Terminal.tell(
        "events: "
            + Units.number(log.eventCount())
            + ", hosts: "
            + Units.number(log.trace().roster().size()));
    log.gaps().stream().limit(MAX_GAPS_TOLD).forEach(Terminal::tell);
    if (log.gaps().size() > MAX_GAPS_TOLD) {
      Terminal.tell(
          "in all, "
              + Units.number(log.gaps().size())
              + " places show missing events or unread text");
    }
    log.unmatched().forEach(Terminal::tell);
    return log.trace();
  }
}
