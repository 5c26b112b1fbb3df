package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Workload;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Who is where. Each cell has managers of locks, then relays, then holders of locks, then clients.
 * In {@link Shape#QUORUMS} every process is a holder, and belongs to some groups. In {@link
 * Shape#FLEET} a cell is a zone, and the holders of all zones form teams.
 */
final class Cells {
  static final int GROUP_SIZE = 5;

  private static final int STANDARD_SIZE = 600;
  private static final int SMALL_SIZE = 100;
  private static final int LEAST_SIZE = 20;
  private static final int PROCESSES_PER_MANAGER = 10;

  final int count;
  final int size;
  final Parameters parameters;
  final int managersPerCell;
  final int holdersPerCell;
  final int teams;

  private final Workload workload;
  private final int firstHolder;

  Cells(Workload workload) {
    this.workload = workload;
    if (workload.shape() == Shape.FLEET) {
      count = Fleet.ZONES;
      size = Math.max(LEAST_SIZE, (int) Math.ceil(Fleet.PROCESSES * workload.scale() / count));
    } else {
      long wanted = Math.max(LEAST_SIZE, Math.round(STANDARD_SIZE * workload.scale()));
      int most = workload.shape() == Shape.CELLS ? SMALL_SIZE : STANDARD_SIZE;
      count = (int) ((wanted + most - 1) / most);
      size = (int) (wanted / count);
    }
    parameters = new Parameters(workload, size);
    managersPerCell = size / PROCESSES_PER_MANAGER;
    holdersPerCell = size * parameters.holderPercent / 100;
    firstHolder = holdersPerCell == size ? 0 : managersPerCell + parameters.relaysPerCell;
    teams =
        parameters.teamSize == 0 ? 0 : Math.max(1, count * holdersPerCell / parameters.teamSize);
  }

  int processes() {
    return count * size;
  }

  int cell(int process) {
    return process / size;
  }

  int place(int process) {
    return process % size;
  }

  boolean isManager(int process) {
    return place(process) < managersPerCell;
  }

  int managerOrdinal(int manager) {
    return cell(manager) * managersPerCell + place(manager);
  }

  boolean isRelay(int process) {
    return !isManager(process) && place(process) < firstHolder;
  }

  boolean isHolder(int process) {
    return place(process) >= firstHolder && !isClient(process);
  }

  boolean isClient(int process) {
    return place(process) >= firstClient();
  }

  boolean isHub(int process) {
    return workload.shape() == Shape.BROKERED && isRelay(process);
  }

  boolean isJob(int process) {
    return workload.shape() == Shape.CHURNING && isHolder(process);
  }

  int firstClient() {
    return firstHolder + holdersPerCell;
  }

  int holder(int cell, int ordinal) {
    return cell * size + firstHolder + ordinal;
  }

  int[] team(int team) {
    return IntStream.iterate(team, at -> at < count * holdersPerCell, at -> at + teams)
        .map(at -> holder(at / holdersPerCell, at % holdersPerCell))
        .toArray();
  }

  static String teamGlob(int team) {
    return "team-" + team + "-*";
  }

  int anyRelay(int cell, SplittableRandom random) {
    return cell * size + managersPerCell + random.nextInt(parameters.relaysPerCell);
  }

  /** The process at a group's own place in the cell leads it, and is its first member. */
  boolean leadsGroup(int process) {
    return place(process) < parameters.groupsPerCell;
  }

  /** The name of the first process in this place, or of a job's successor. */
  String name(int process, int generation) {
    if (isJob(process)) {
      return "job-" + process + "." + generation;
    }
    if (teams > 0 && isHolder(process)) {
      int ordinal = cell(process) * holdersPerCell + place(process) - firstHolder;
      return "team-" + ordinal % teams + "-" + process;
    }
    String relay = isHub(process) ? "hub-" : "relay-";
    String other = isClient(process) ? "client-" : isManager(process) ? "manager-" : "worker-";
    return (isRelay(process) ? relay : other) + process;
  }
}
