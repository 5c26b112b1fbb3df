package io.cutwatch.probe;

import io.cutwatch.probe.internal.IdleProbe;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.Texts;
import io.cutwatch.probe.spool.Host;
import io.cutwatch.probe.spool.Spool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A probe's settings. Each one that is not given comes from its environment variable. */
public final class ProbeBuilder {
  public static final String RUN_VARIABLE = "CUTWATCH_RUN";
  public static final String SPOOL_VARIABLE = "CUTWATCH_SPOOL";
  public static final String STAMPS_VARIABLE = "CUTWATCH_STAMPS";
  public static final String SPOOL_LIMIT_VARIABLE = "CUTWATCH_SPOOL_LIMIT";

  private static final long DEFAULT_SPOOL_LIMIT = 1L << 30;
  private static final long LEAST_SPOOL_LIMIT = 16 << 10;

  private final String process;
  private final Map<String, String> environment;
  private String run;
  private @Nullable Path spool;
  private @Nullable StampKind stamps;
  private @Nullable Long spoolLimit;
  private @Nullable Supplier<@Nullable String> context;

  ProbeBuilder(String process, Map<String, String> environment) {
    this.process = process;
    this.environment = environment;
    this.run = Host.asUtf8(RUN_VARIABLE, variable(RUN_VARIABLE));
  }

  /** The run's name ({@value #RUN_VARIABLE}). If it is empty, the probe does nothing. */
  public ProbeBuilder run(String name) {
    run = name;
    return this;
  }

  /** The directory that this host's shipper reads ({@value #SPOOL_VARIABLE}). */
  public ProbeBuilder spool(Path root) {
    spool = root;
    return this;
  }

  /** The kind of stamp ({@value #STAMPS_VARIABLE}). */
  public ProbeBuilder stamps(StampKind kind) {
    stamps = kind;
    return this;
  }

  /** The most unshipped bytes to keep before recording a gap ({@value #SPOOL_LIMIT_VARIABLE}). */
  public ProbeBuilder spoolLimit(long bytes) {
    spoolLimit = bytes;
    return this;
  }

  /** Asked at each change, on its thread, for text to put before the note, such as a trace id. */
  public ProbeBuilder context(Supplier<@Nullable String> ofEachChange) {
    context = ofEachChange;
    return this;
  }

  /**
   * Opens the probe. If a dead process of the same name and run left its spool here since the host
   * booted, the probe continues that history and inherits its clock.
   *
   * @throws IllegalArgumentException if a name or a setting is invalid
   * @throws UncheckedIOException if the spool cannot be created
   */
  public Probe open() {
    if (run.isEmpty()) {
      return IdleProbe.NO_RUN;
    }
    String name = Texts.checkedName("process", process);
    StampKind kind = stamps != null ? stamps : stampsFromEnvironment();
    long limit = spoolLimit != null ? spoolLimit : limitFromEnvironment();
    if (limit < LEAST_SPOOL_LIMIT) {
      throw new IllegalArgumentException(
          "the spool limit must be at least " + LEAST_SPOOL_LIMIT + " bytes, not " + limit);
    }
    Path root = spool != null ? spool : Spool.defaultRoot(environment);
    boolean interrupted = Thread.interrupted(); // It would fail a channel.
    try {
      Probe probe = new Spool(root).openProbe(run, name, kind, limit);
      if (context != null && probe instanceof RecordingProbe recording) {
        recording.addToNotes(context);
      }
      return probe;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a spool in " + root + ": " + e, e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private StampKind stampsFromEnvironment() {
    String text = variable(STAMPS_VARIABLE);
    return text.isEmpty() ? StampKind.DEFAULT : StampKind.parse(text);
  }

  private long limitFromEnvironment() {
    String text = variable(SPOOL_LIMIT_VARIABLE);
    if (text.isEmpty()) {
      return DEFAULT_SPOOL_LIMIT;
    }
    Matcher size =
        Pattern.compile("([0-9]{1,18})|([0-9]{1,9}) ?([kmg])(?:i?b)?")
            .matcher(text.toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new IllegalArgumentException(
          SPOOL_LIMIT_VARIABLE + " is a size such as 65536, 64M or 2G, not \"" + text + '"');
    }
    return size.group(1) != null
        ? Long.parseLong(size.group(1))
        : Long.parseLong(size.group(2)) << (10 * ("kmg".indexOf(size.group(3)) + 1));
  }

  private String variable(String name) {
    return environment.getOrDefault(name, "");
  }
}
