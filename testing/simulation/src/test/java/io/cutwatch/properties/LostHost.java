package io.cutwatch.properties;

import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What is known of a host of which no history arrived. That decides whether an outage is due. */
enum LostHost {
  /** No host is lost, or no watch finds outages. */
  HARMLESS,

  /** It said nothing, so a namesake of any process may have run there. */
  SILENT,

  /** Each history that is lost has its name, and the host answered that it had no other. */
  ACCOUNTED_FOR;

  /** A seed whose outages one case excuses is played in the other too, which excuses none. */
  static List<LostHost> casesOf(Scenario scenario, Recording recording) {
    return recording.histories().stream().anyMatch(Runs::isOnLostHost)
            && scenario.watches().stream().anyMatch(Runs::findsOutages)
        ? List.of(SILENT, ACCOUNTED_FOR)
        : List.of(HARMLESS);
  }

  boolean excuses(Match match) {
    return this == SILENT && UnheardLives.mayChange(match);
  }

  /** The user abandons what was cut off. */
  RunFacts abandoned(Recording recording) {
    RunFacts facts = Runs.abandoned(recording);
    if (this != ACCOUNTED_FOR) {
      return facts;
    }
    List<RunFacts.Loss> losses = new ArrayList<>(Runs.namedLosses(recording));
    var lastAnswer = new RollCall(1, List.of(), Long.MAX_VALUE, Map.of());
    losses.add(RunFacts.Loss.ofHost("host abandoned", lastAnswer));
    return new RunFacts(facts.version(), facts.roster(), true, List.of(), facts.listed(), losses);
  }
}
