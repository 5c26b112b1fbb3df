package io.cutwatch.trace;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.RosterCheck;
import io.cutwatch.watch.Watch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;

/** A trace that has been read to its end and could have happened. {@link TracePlayer} plays it. */
public final class Trace {
  private final String file;
  private final List<String> roster;
  private final List<FlagName> flags;
  private final int messageCount;
  private final Steps steps;
  private final Kinds kinds;
  private final List<String> markers;

  Trace(
      String file,
      List<String> roster,
      List<FlagName> flags,
      int messageCount,
      Steps steps,
      Kinds kinds,
      List<String> markers) {
    this.markers = markers;
    this.kinds = kinds;
    this.file = file;
    this.roster = roster;
    this.flags = flags;
    this.messageCount = messageCount;
    this.steps = steps;
  }

  /**
   * Now and then tells {@code progress} the line that it is on.
   *
   * @throws BadInputException naming the file, the line and the cause
   */
  public static Trace read(Path file, IntConsumer progress) {
    try (InputStream in = Files.newInputStream(file)) {
      return read(in, file.toString(), progress);
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  /** Reads JSON Lines in one pass. {@code file} names them in errors. */
  public static Trace read(InputStream in, String file, IntConsumer progress) throws IOException {
    TraceBuilder builder = new TraceBuilder(file, progress);
    new LineReader(file, builder::add).readAll(in);
    return builder.build();
  }

  /** The processes that have a line, in the order of their first. */
  public List<String> roster() {
    return roster;
  }

  public int messageCount() {
    return messageCount;
  }

  /** Refuses a watch that does not fit the roster, or that needs a time that is missing. */
  public void checkWatches(List<Watch> watches) {
    var members = new RosterCheck(roster);
    for (Watch watch : watches) {
      watch.checkRoster(members);
      watch.checkCounts(roster);
      kinds.check(watch);
      String keyword = watch.condition().wallKeyword();
      if (keyword != null) {
        new NeededTimes(this, watch).checkFor(keyword);
      }
    }
  }

  /** Refuses to limit watches to a later time if a process that they depend on has no times. */
  public void checkTimesForSince(List<Watch> watches) {
    watches.forEach(watch -> new NeededTimes(this, watch).checkForSince());
  }

  List<String> markers() {
    return markers;
  }

  String file() {
    return file;
  }

  List<FlagName> flags() {
    return flags;
  }

  Steps steps() {
    return steps;
  }
}
