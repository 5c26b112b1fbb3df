package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event of a log, or a stand-in for a stretch of one host's events that the log lacks. */
final class Event {
  final int host;
  final Clock clock;

  /** Its place among its host's events, from 1. A stand-in has that of its first event. */
  final int number;

  /** Where its clock is. For a stand-in, where a clock names one of its events. */
  final String file;

  final int line;
  long micros;

  /** What it does to the watched flags. Null for a stand-in. */
  final @Nullable Effects effects;

  /** The events of other hosts from which it has its news. */
  List<Event> senders = List.of();

  /** What the unread text beside it would do. */
  List<Stray> strays = List.of();

  boolean sends;

  /** The number of its message, once it has been played. */
  int message;

  Event(int host, Clock clock, String file, int line, long micros, @Nullable Effects effects) {
    this.host = host;
    this.clock = clock;
    this.number = clock.get(host);
    this.file = file;
    this.line = line;
    this.micros = micros;
    this.effects = effects;
  }

  void add(Stray stray) {
    if (strays.isEmpty()) {
      strays = new ArrayList<>();
    }
    strays.add(stray);
  }

  boolean isMissing() {
    return effects == null;
  }

  String place() {
    return InputFiles.place(file, line);
  }

  BadInputException refusal(@Nullable String cause) {
    return InputFiles.refusal(file, line, String.valueOf(cause));
  }
}
