package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;

/** Has holders handle keys that never repeat, as ids of requests. Some are retried on another. */
final class NewKeys implements Program {
  private final Mail mail;
  private final Pace pace;
  private final Planter planter;
  private final int retryPercent;
  private long made;
  private int planted;

  NewKeys(LockService service, Mail mail, Pace pace, double plantShare) {
    this.mail = mail;
    this.pace = pace;
    planter = new Planter(service.workload, mail, plantShare);
    retryPercent = service.parameters.retryPercent;
  }

  @Override
  public void receive(Message message) {
    if (message.kind() == Kind.LOCKED) {
      planter.locked(message.subject());
    } else if (message.kind() == Kind.UNLOCKED
        && !LockWatches.isPlantable(message.subject())
        && mail.random().nextInt(100) < retryPercent) {
      grant(message.subject());
    }
  }

  @Override
  public void tick(long nowMicros) {
    mail.endpoint().tally().add(Counter.SHED, pace.shed(nowMicros));
    for (; pace.isDue(nowMicros); pace.did(1)) {
      mail.endpoint().tally().add(Counter.ACCOUNTS_LOCKED, 1);
      if (planter.isDue(nowMicros)
          && planter.plantAnyTwo(LockWatches.plantableRank(planted), Fleet.HANDLING)) {
        planted++;
      } else {
        grant(LockWatches.unplantableRank(made++));
      }
    }
  }

  private void grant(int rank) {
    mail.send(mail.anyHolder(), Kind.LOCK, rank, Fleet.HANDLING, 0);
  }
}
