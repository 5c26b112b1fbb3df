package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.RosterCheck;
import java.util.List;
import java.util.Optional;

/** A roster made of the processes that appeared. */
final class SeenRoster {
  private SeenRoster() {}

  /** Says why, if there can be none. The run then stays without one, and its watches incomplete. */
  static Optional<List<String>> of(Debugger debugger, String run) {
    try {
      return Optional.of(debugger.seenRoster(run));
    } catch (BadInputException e) {
      Terminal.tell(String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  /** A name for each process of a finished run, namesakes included. */
  static List<String> processes(Debugger debugger, String run, List<String> roster) {
    return RosterCheck.processes(
        roster, debugger.histories(run).stream().map(StoredHistory::process).toList());
  }
}
