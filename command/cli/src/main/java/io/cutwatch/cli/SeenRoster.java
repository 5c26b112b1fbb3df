package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.console.VerdictWait;
import io.cutwatch.cli.console.WaitEnd;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.RosterCheck;
import java.util.List;
import java.util.Optional;

/** A roster made of the processes that appeared. */
final class SeenRoster {
  private SeenRoster() {}

  /** Waits until each host of a finished run has listed its processes, and for no watch. */
  static WaitEnd awaitLists(Debugger debugger, String run) {
    return VerdictWait.await(
        debugger,
        run,
        VerdictWait.FOR_EVER,
        () ->
            debugger.runs().stream()
                .anyMatch(info -> info.name().equals(run) && info.awaitedHosts().isEmpty()));
  }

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
