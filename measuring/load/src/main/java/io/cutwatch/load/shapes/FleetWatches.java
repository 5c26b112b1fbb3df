package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Plants;
import io.cutwatch.load.tidewater.Workload;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The watches of a {@link Fleet}, and the matches that its plants make. The traffic is the same
 * however many watches there are. With few, one watch stands for all pairs of teams.
 */
final class FleetWatches implements Plants {
  private static final String DIRTY_READ = "dirty-read";
  private static final String LEASE_CLASH = "lease[$key]@$a AND lease[$key]@$b";

  private final Cells cells;
  private final LockWatches keys;
  private final Map<String, String> watches = broad();
  private final Map<String, Integer> teamByHolder = new HashMap<>();

  FleetWatches(Workload workload, Cells cells, Fleet fleet, LockWatches keys) {
    this.cells = cells;
    this.keys = keys;
    int wanted = watches.size() + workload.narrowWatches();
    for (int team = 0; team < cells.teams; team++) {
      for (int holder : cells.team(team)) {
        teamByHolder.put(cells.name(holder, 0), team);
      }
      if (watches.size() + 2 <= wanted) {
        String members = Cells.teamGlob(team);
        watches.put("all-prepared-" + team, "ALL prepared[$key]@" + members);
        watches.put(
            "too-many-" + team, "AT LEAST " + (Fleet.PERMITS + 1) + " permit[$key]@" + members);
      }
    }
    if (watches.size() - 1 + cells.teams * cells.teams <= wanted) {
      watches.remove(DIRTY_READ);
      divideByTeams();
    }
    int managersPerCell = Math.max(1, fleet.tableManagers / cells.count);
    watches.putAll(keys.narrow(wanted - watches.size(), managersPerCell));
  }

  static Map<String, String> broad() {
    Map<String, String> watches = new LinkedHashMap<>();
    watches.put(DIRTY_READ, LockWatches.DIRTY_READ);
    watches.put("lease-clash", LEASE_CLASH + " WITHIN 50ms");
    watches.put("live-lease-clash", LEASE_CLASH + " WHILE ALIVE");
    watches.put("long-lease-clash", LEASE_CLASH + " FOR 5m");
    watches.put("handled-twice", "handling[$key]@$a AND handling[$key]@$b");
    watches.putAll(LockWatches.onPulses("*"));
    return watches;
  }

  private void divideByTeams() {
    for (int writers = 0; writers < cells.teams; writers++) {
      for (int readers = 0; readers < cells.teams; readers++) {
        watches.put(
            dirtyRead(writers, readers),
            "%s AND $writer IN %s AND $reader IN %s"
                .formatted(
                    LockWatches.DIRTY_READ, Cells.teamGlob(writers), Cells.teamGlob(readers)));
      }
    }
  }

  private static String dirtyRead(int writers, int readers) {
    return DIRTY_READ + "-" + writers + "-" + readers;
  }

  Map<String, String> all() {
    return watches;
  }

  @Override
  public int marksPerPlant(Mark mark) {
    return switch (mark.flag()) {
      case Fleet.PREPARED -> cells.team(teamOf(mark)).length;
      case Fleet.PERMIT -> Fleet.PERMITS + 1;
      default -> 2;
    };
  }

  private int teamOf(Mark mark) {
    return Objects.requireNonNull(teamByHolder.get(mark.process()));
  }

  @Override
  public List<Plant> matches(List<Mark> wholePlant) {
    List<Mark> marks = wholePlant.stream().sorted(Comparator.comparingInt(Mark::flag)).toList();
    int team = teamOf(marks.get(0));
    List<String> names =
        switch (marks.get(0).flag()) {
          case Fleet.PREPARED -> List.of("all-prepared-" + team);
          case Fleet.PERMIT -> List.of("too-many-" + team);
          case Fleet.LEASE -> List.of("lease-clash", "live-lease-clash");
          case Fleet.HANDLING -> List.of("handled-twice");
          default -> List.of(DIRTY_READ, dirtyRead(team, teamOf(marks.get(1))));
        };
    List<String> variables =
        switch (marks.get(0).flag()) {
          case Fleet.PREPARED, Fleet.PERMIT -> List.of();
          case Fleet.LEASE, Fleet.HANDLING -> List.of("a", "b");
          default -> List.of("writer", "reader");
        };
    return names.stream()
        .filter(watches::containsKey)
        .map(name -> keys.plant(name, variables, marks))
        .toList();
  }
}
