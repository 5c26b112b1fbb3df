package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets all but some of a group raise a flag at once. They overlap all the time, but of any more
 * intervals than there are permits, two had the same permit, one after the other. A plant takes
 * back all permits, and then gives out one too many.
 */
final class Permits implements Program {
  /**
   * Who shares how many permits.
   *
   * @param changesKeys whether the key moves on with each round, and after each plant
   */
  record Pool(int[] group, int permits, int flag, boolean changesKeys) {}

  private static final int QUORUM_PERMITS = 2;

  /** The ways to pick three of five. Each has only one earliest match. */
  private static final int INSTANCES = 10;

  /** The key that never changes, among those of a group's leader. */
  private static final int RANK = 0;

  /** One round in so many is on the key of the next plant, which so has a past. */
  private static final int ROUNDS_PER_PLANTABLE = 4;

  private final Mail mail;
  private final Pool pool;
  private final Pace pace;
  private final Planter planter;
  private final Set<Integer> holding = new HashSet<>();
  private boolean planted;
  private int plants;
  private long granted;

  Permits(Workload workload, Mail mail, Pool pool, double perSecond, double plantShare) {
    this.mail = mail;
    this.pool = pool;
    pace = new Pace(perSecond, mail.random());
    planter = new Planter(workload, mail, plantShare);
  }

  /** Two of a group's five members may drain at once, so that a quorum stays. */
  static Permits ofQuorum(LockService service, Mail mail) {
    Parameters parameters = service.parameters;
    double share =
        parameters.permitPercent / 100.0 / (service.cells.count * parameters.groupsPerCell);
    int[] group = Replication.groupOf(service, mail.self());
    Pool pool = new Pool(group, QUORUM_PERMITS, LockWatches.DRAINING, false);
    return new Permits(service.workload, mail, pool, service.grantsPerSecond() * share, share);
  }

  @Override
  public void receive(Message message) {
    if (!pool.changesKeys() && message.subject() != RANK) {
      return;
    }
    if (message.kind() == Kind.LOCKED) {
      planter.locked(message.subject());
    } else if (message.kind() == Kind.UNLOCKED) {
      holding.remove(message.origin());
      planted &= !holding.isEmpty();
    }
  }

  @Override
  public void tick(long nowMicros) {
    mail.endpoint().tally().add(Counter.SHED, pace.shed(nowMicros));
    if ((pool.changesKeys() || plants < INSTANCES) && planter.isDue(nowMicros)) {
      if (!holding.isEmpty()) {
        return;
      }
      plant();
    }
    for (; !planted && holding.size() < pool.permits() && pace.isDue(nowMicros); pace.did(1)) {
      mail.send(pick(), Kind.LOCK, nextRank(), pool.flag(), 0);
    }
  }

  private int plantRank() {
    return pool.changesKeys() ? LockWatches.plantableRank(plants) : RANK;
  }

  private int nextRank() {
    long round = granted++ / (2L * pool.group().length);
    return !pool.changesKeys() || round % ROUNDS_PER_PLANTABLE == 0
        ? plantRank()
        : LockWatches.unplantableRank(round);
  }

  private void plant() {
    List<Planter.Grant> grants = new ArrayList<>();
    while (grants.size() <= pool.permits()) {
      grants.add(new Planter.Grant(pick(), pool.flag()));
    }
    planted = planter.plant(plantRank(), grants, false);
    if (planted) {
      plants++;
      pace.did(grants.size());
    } else {
      holding.clear();
    }
  }

  /** Picks a member that is not holding, and counts it as holding. */
  private int pick() {
    while (true) {
      int member = pool.group()[mail.random().nextInt(pool.group().length)];
      if (holding.add(member)) {
        return member;
      }
    }
  }
}
