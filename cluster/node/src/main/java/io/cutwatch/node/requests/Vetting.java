package io.cutwatch.node.requests;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Refusals;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.RosterCheck;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds watches against their run's roster before they are logged. So the ledger parses nothing,
 * and an entry has the same outcome in every release.
 */
final class Vetting {
  /** Of a glob with a name, for one request: about half a second. */
  private static final long MAX_COMPARISONS = 20_000_000;

  private Vetting() {}

  static Command of(Command.StartRun start) {
    return unlessRefused(new Command.Vetted(start, null), start.watches(), start.roster());
  }

  static Command of(Command.AddWatches add, LedgerView view) {
    List<String> roster = view.findRun(add.run()).map(run -> run.facts().roster()).orElse(null);
    return unlessRefused(
        new Command.Vetted(add, roster == null ? Long.MAX_VALUE : null), add.watches(), roster);
  }

  static Command of(Command.FinishRun finish, LedgerView view) {
    List<RunWatch> unchecked =
        view.findRun(finish.run())
            .filter(run -> finish.roster() != null && run.facts().roster() == null)
            .map(Run::watches)
            .orElse(List.of());
    return unlessRefused(
        new Command.Vetted(finish, unchecked.stream().mapToLong(RunWatch::id).max().orElse(0)),
        unchecked.stream().map(RunWatch::spec).toList(),
        finish.roster());
  }

  private static Command unlessRefused(
      Command vetted, List<WatchSpec> watches, @Nullable List<String> roster) {
    RosterCheck members = roster == null ? null : new RosterCheck(roster);
    for (WatchSpec watch : watches) {
      try {
        Refusals.checkWatch(watch, members);
      } catch (BadInputException e) {
        return new Command.Refuse(String.valueOf(e.getMessage()));
      }
      if (members != null && members.comparisons() > MAX_COMPARISONS) {
        throw new BadInputException(
            "these globs take too long to look up in the roster at once: give the roster first,"
                + " and add the watches in smaller batches");
      }
    }
    return vetted;
  }
}
