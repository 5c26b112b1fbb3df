package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.RosterCheck;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the ledger makes sure that a run's watches parse, and fit its roster. Each method may refuse.
 */
sealed interface WatchCheck {
  void ofNewWatches(List<WatchSpec> added, @Nullable List<String> roster);

  void ofNewRoster(List<String> roster, Collection<WatchRecord> watches);

  /** For a {@link Command.Vetted} command: only that its node saw all that there is to check. */
  record Done(@Nullable Long noRosterThrough) implements WatchCheck {
    @Override
    public void ofNewWatches(List<WatchSpec> added, @Nullable List<String> roster) {
      if (noRosterThrough != null && roster != null) {
        throw new BadInputException(Refusals.OVERTAKEN);
      }
    }

    @Override
    public void ofNewRoster(List<String> roster, Collection<WatchRecord> watches) {
      long lastSeen = noRosterThrough == null ? 0 : noRosterThrough;
      if (watches.stream().anyMatch(watch -> watch.series() > lastSeen)) {
        throw new BadInputException(Refusals.OVERTAKEN);
      }
    }
  }

  /** For a bare command, as in logs before version 8. */
  record InLedger() implements WatchCheck {
    @Override
    public void ofNewWatches(List<WatchSpec> added, @Nullable List<String> roster) {
      RosterCheck members = roster == null ? null : new RosterCheck(roster);
      added.forEach(spec -> Refusals.checkWatch(spec, members));
    }

    @Override
    public void ofNewRoster(List<String> roster, Collection<WatchRecord> watches) {
      ofNewWatches(watches.stream().map(watch -> watch.spec).toList(), roster);
    }
  }
}
