package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Workload;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What the processes of {@link Shape#FLEET} do. Each manager has one kind of key: tables with
 * writers and readers, leases, or one team's barrier or semaphore. All others make up new keys.
 */
final class Fleet {
  /** The first two have the places of {@link LockWatches#WRITING} and its reader. */
  static final List<String> FLAGS =
      List.of("writing", "reading", "prepared", "permit", "lease", "handling");

  static final int PREPARED = 2;
  static final int PERMIT = 3;
  static final int LEASE = 4;
  static final int HANDLING = 5;

  static final int PERMITS = 29;
  static final int PROCESSES = 2_000;
  static final int ZONES = 3;

  private static final int MESSAGES_PER_NEW_KEY = 40;
  private static final int LEAST_LEASES = 16;
  private static final long MAX_PERMIT_MICROS = 600_000;

  /** The share of its permits that a team has out, on average. */
  private static final double PERMITS_IN_USE = 0.8;

  /** Tables have two such shares of the plants; leases, teams and new keys have one each. */
  private static final double PLANT_SHARE = 0.2;

  final Bursts bursts;
  final int tableManagers;

  private final Workload workload;
  private final Cells cells;
  private final Parameters parameters;
  private final int leaseManagers;
  private final int leasesPerManager;

  /** How busy a process is, beside one of the fleet at its usual rate. */
  private final double intensity;

  Fleet(Workload workload, Cells cells) {
    this.workload = workload;
    this.cells = cells;
    parameters = cells.parameters;
    bursts = new Bursts(parameters.burstSecond);
    int rest = cells.count * cells.managersPerCell - 2 * cells.teams;
    leaseManagers = rest / 3;
    tableManagers = rest - leaseManagers;
    intensity = workload.rate() / cells.processes() / (Workload.STANDARD_RATE / PROCESSES);
    leasesPerManager = Math.max(LEAST_LEASES, (int) (parameters.leasesPerManager * intensity));
  }

  Program keysOf(LockService service, Mail mail) {
    if (!cells.isManager(mail.self())) {
      int makers = cells.processes() - cells.count * cells.managersPerCell;
      Pace pace = service.pace(newKeysPerSecond() / makers, mail.random());
      return new NewKeys(service, mail, pace, PLANT_SHARE / makers);
    }
    int ordinal = ordinal(mail.self());
    if (ordinal < tableManagers) {
      return new Manager(service, mail, 1.0 / tableManagers, 2 * PLANT_SHARE / tableManagers);
    }
    if (ordinal < tableManagers + leaseManagers) {
      return new Leases(service, mail, leasesPerManager, PLANT_SHARE / leaseManagers);
    }
    int[] team = cells.team(teamOfManager(mail.self()));
    boolean barrier = (ordinal - tableManagers - leaseManagers) % 2 == 0;
    int permits = barrier ? team.length - 1 : PERMITS;
    Permits.Pool pool = new Permits.Pool(team, permits, barrier ? PREPARED : PERMIT, true);
    double plantShare = PLANT_SHARE / (2 * cells.teams);
    return new Permits(workload, mail, pool, permitsPerSecond(permits), plantShare);
  }

  /** Managers are dealt out over the zones, so each zone has all kinds. */
  private int ordinal(int manager) {
    return cells.place(manager) * cells.count + cells.cell(manager);
  }

  private int teamOfManager(int manager) {
    return (ordinal(manager) - tableManagers - leaseManagers) / 2;
  }

  private double newKeysPerSecond() {
    return workload.rate() / MESSAGES_PER_NEW_KEY;
  }

  private double permitsPerSecond(int permits) {
    return Math.min(1, intensity) * PERMITS_IN_USE * permits / (MAX_PERMIT_MICROS / 2e6);
  }

  /** Of all keys but the tables'. That of the leases is an estimate. */
  double otherGrantsPerSecond() {
    int teamPermits = cells.count * cells.holdersPerCell + cells.teams * (PERMITS - 1);
    double perLease = 2.0 / parameters.maxLeaseSeconds + 0.5 / parameters.stormSeconds;
    return newKeysPerSecond() / (1 - parameters.retryPercent / 100.0)
        + permitsPerSecond(teamPermits)
        + leaseManagers * leasesPerManager * perLease;
  }

  static boolean isHeldLong(int flag) {
    return flag == PREPARED || flag == PERMIT || flag == LEASE;
  }

  /** When such a grant is given back. In a storm, all leases end at once. */
  long releaseMicros(int flag, long nowMicros, SplittableRandom random) {
    if (flag != LEASE) {
      return nowMicros + random.nextLong(MAX_PERMIT_MICROS);
    }
    long stormMicros = parameters.stormSeconds * 1_000_000L;
    return Math.min(
        nowMicros + random.nextLong(parameters.maxLeaseSeconds * 1_000_000L),
        (nowMicros / stormMicros + 1) * stormMicros);
  }
}
