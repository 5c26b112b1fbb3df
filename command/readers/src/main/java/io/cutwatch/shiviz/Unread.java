package io.cutwatch.shiviz;

import io.cutwatch.watch.InputFiles;
import java.util.Collection;
import java.util.Map;

/**
 * A line that shows an event which was not read.
 *
 * @param counts the events that its clock names, by host
 * @param suspects the hosts whose event it may be, if the log has all that the clock names
 */
record Unread(
    String file,
    int line,
    String cause,
    Map<Integer, Integer> counts,
    Collection<Integer> suspects) {
  String sentence() {
    return InputFiles.place(file, line) + ": " + cause;
  }
}
