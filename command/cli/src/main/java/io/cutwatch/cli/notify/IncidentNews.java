package io.cutwatch.cli.notify;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Incident;
import io.cutwatch.api.Incidents;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses what to tell of a run's incidents: a new one at once, and growth in rounds. */
final class IncidentNews {
  private static final Duration ROUND = Duration.ofSeconds(30);

  /** By number, the last detection of each incident as it was told since the last round. */
  private final Map<Long, Long> told = new HashMap<>();

  /** What the round that is under way has to tell. A flood must not keep it from ending. */
  private @Nullable Incidents round;

  private long roundAtNanos = System.nanoTime();

  /** Those that are due. Call {@link #told} for each, and then {@link #endRound}. */
  List<Incident> due(Debugger debugger, String run, long delivered, boolean isFinal) {
    Incidents news =
        round != null ? round : Incidents.of(debugger, run, delivered, Integer.MAX_VALUE);
    if (news.through() > delivered && (isFinal || System.nanoTime() - roundAtNanos >= 0)) {
      round = news;
    }
    return news.incidents().stream()
        .filter(
            each ->
                round != null
                    ? told.getOrDefault(each.first(), 0L) < each.last()
                    : each.first() > delivered && !told.containsKey(each.first()))
        .toList();
  }

  void told(Incident incident) {
    told.put(incident.first(), incident.last());
  }

  /** The sequence number up to which all has now been told, or 0 if no round was under way. */
  long endRound() {
    if (round == null) {
      return 0;
    }
    long through = round.through();
    round = null;
    told.clear();
    roundAtNanos = System.nanoTime() + ROUND.toNanos();
    return through;
  }
}
