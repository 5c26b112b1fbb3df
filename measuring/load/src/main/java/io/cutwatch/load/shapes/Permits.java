package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets two of a group's five members drain at once, so that a quorum stays. Two overlap all the
 * time, but of any three intervals two had the same permit, one after the other. A plant takes back
 * both permits, and then lets three drain.
 */
final class Permits implements Program {
  private static final int PERMITS = 2;

  /** The ways to pick three of five. Each has only one earliest match. */
  private static final int INSTANCES = 10;

  /** A group's key, among those of its leader. */
  private static final int RANK = 0;

  private final Mail mail;
  private final int[] group;
  private final Pace pace;
  private final Planter planter;
  private final Set<Integer> draining = new HashSet<>();
  private boolean planted;
  private int instancesLeft = INSTANCES;

  Permits(LockService service, Mail mail) {
    this.mail = mail;
    group = Replication.groupOf(service, mail.self());
    Parameters parameters = service.parameters;
    double share =
        parameters.permitPercent / 100.0 / (service.cells.count * parameters.groupsPerCell);
    pace = new Pace(service.grantsPerSecond() * share, mail.random());
    planter = new Planter(service.workload, mail, share);
  }

  @Override
  public void receive(Message message) {
    if (message.kind() == Kind.LOCKED && message.subject() == RANK) {
      planter.locked(RANK);
    } else if (message.kind() == Kind.UNLOCKED && message.subject() == RANK) {
      draining.remove(message.origin());
      planted &= !draining.isEmpty();
    }
  }

  @Override
  public void tick(long nowMicros) {
    mail.endpoint().tally().add(Counter.SHED, pace.shed(nowMicros));
    if (instancesLeft > 0 && planter.isDue(nowMicros)) {
      if (!draining.isEmpty()) {
        return;
      }
      plant();
    }
    for (; !planted && draining.size() < PERMITS && pace.isDue(nowMicros); pace.did(1)) {
      mail.send(pick(), Kind.LOCK, RANK, LockWatches.DRAINING, 0);
    }
  }

  private void plant() {
    List<Planter.Grant> grants = new ArrayList<>();
    while (grants.size() <= PERMITS) {
      grants.add(new Planter.Grant(pick(), LockWatches.DRAINING));
    }
    planted = planter.plant(RANK, grants, false);
    if (planted) {
      instancesLeft--;
      pace.did(grants.size());
    } else {
      draining.clear();
    }
  }

  /** Picks a member that is not draining, and counts it as draining. */
  private int pick() {
    while (true) {
      int member = group[mail.random().nextInt(group.length)];
      if (draining.add(member)) {
        return member;
      }
    }
  }
}
