package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Keeps a fixed set of leases out: each is granted again as soon as it comes back. */
final class Leases implements Program {
  private final Mail mail;
  private final Planter planter;
  private final ArrayDeque<Integer> free = new ArrayDeque<>();
  private final Set<Integer> heldTwice = new HashSet<>();

  Leases(LockService service, Mail mail, int count, double plantShare) {
    this.mail = mail;
    planter = new Planter(service.workload, mail, plantShare);
    IntStream.range(0, count).forEach(free::add);
    mail.endpoint().tally().add(Counter.ACCOUNTS_LOCKED, count);
  }

  @Override
  public void receive(Message message) {
    if (message.kind() == Kind.LOCKED) {
      planter.locked(message.subject());
    } else if (message.kind() == Kind.UNLOCKED && !heldTwice.remove(message.subject())) {
      free.add(message.subject());
    }
  }

  @Override
  public void tick(long nowMicros) {
    while (!free.isEmpty()) {
      int rank = free.remove();
      if (LockWatches.isPlantable(rank)
          && planter.isDue(nowMicros)
          && planter.plantAnyTwo(rank, Fleet.LEASE)) {
        heldTwice.add(rank);
      } else {
        mail.send(mail.anyHolder(), Kind.LOCK, rank, Fleet.LEASE, 0);
      }
    }
  }
}
