package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Shape;
import java.util.SplittableRandom;

/** The bulk of the traffic: requests that each process starts, and that hop from peer to peer. */
final class Requests implements Program {
  private final Cells cells;
  private final Mail mail;
  private final int[] peers;
  private final Pace pace;

  Requests(LockService service, Mail mail) {
    this.mail = mail;
    cells = service.cells;
    int first = cells.cell(mail.self()) * cells.size;
    peers =
        mail.random()
            .ints(first, first + cells.size)
            .filter(this::canServe)
            .distinct()
            .limit(Math.min(cells.parameters.peers, cells.size - hubs(service) - 1))
            .toArray();
    int messages = cells.parameters.requestHops * (hubs(service) > 0 ? 2 : 1);
    int starters = cells.count * (cells.size - hubs(service));
    pace = service.pace(service.requestMessagesPerSecond() / messages / starters, mail.random());
  }

  private static int hubs(LockService service) {
    return service.workload.shape() == Shape.BROKERED ? service.parameters.relaysPerCell : 0;
  }

  private boolean canServe(int process) {
    return process != mail.self() && !cells.isHub(process);
  }

  @Override
  public void receive(Message message) {
    if (message.kind() == Kind.RELAY && message.subject() > 0) {
      pass(message.subject());
    }
  }

  @Override
  public void tick(long nowMicros) {
    mail.endpoint().tally().add(Counter.SHED, pace.shed(nowMicros));
    for (; pace.isDue(nowMicros); pace.did(1)) {
      pass(cells.parameters.requestHops);
    }
  }

  private void pass(int hopsLeft) {
    SplittableRandom random = mail.random();
    int to = peers[random.nextInt(peers.length)];
    if (mail.goesAnywhere()) {
      do {
        to = random.nextInt(cells.processes());
      } while (!canServe(to));
    }
    mail.send(to, Kind.RELAY, hopsLeft - 1);
  }
}
