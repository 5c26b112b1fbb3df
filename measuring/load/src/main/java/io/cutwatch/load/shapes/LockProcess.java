package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Endpoint;
import io.cutwatch.load.tidewater.Instruments;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Pulse;
import io.cutwatch.load.tidewater.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** One process of a {@link LockService}: its parts, and the way from them to other processes. */
final class LockProcess implements Program {
  private static final long HUB_TICK_MICROS = 2_000;

  private final Mail mail;
  private final boolean hub;
  private final Program[] parts;
  private final Pulse[] pulses;

  LockProcess(LockService service, Endpoint endpoint) {
    int self = endpoint.self();
    Cells cells = service.cells;
    mail = new Mail(service, endpoint);
    hub = cells.isHub(self);
    List<Program> all = new ArrayList<>();
    if (service.workload.shape() == Shape.QUORUMS) {
      all.add(new Replication(service, mail));
    } else if (!hub) {
      all.add(new Requests(service, mail));
    }
    if (service.fleet != null) {
      all.add(service.fleet.keysOf(service, mail));
    } else if (cells.isManager(self)) {
      double share =
          (1 - service.parameters.permitPercent / 100.0) / (cells.count * cells.managersPerCell);
      all.add(new Manager(service, mail, share, share));
    }
    if (cells.leadsGroup(self)) {
      all.add(Permits.ofQuorum(service, mail));
    }
    if (cells.isHolder(self)) {
      all.add(new Holder(service, mail));
    }
    parts = all.toArray(new Program[0]);
    pulses = pulses(service, mail);
  }

  /** The flags of the watches on all processes, or on all clients where there are jobs. */
  private static Pulse[] pulses(LockService service, Mail mail) {
    Cells cells = service.cells;
    boolean clientsOnly = service.grows();
    if (service.workload.shape() == Shape.CELLS || (clientsOnly && !cells.isClient(mail.self()))) {
      return new Pulse[0];
    }
    int[] others =
        IntStream.range(0, cells.processes())
            .filter(other -> other != mail.self() && (!clientsOnly || cells.isClient(other)))
            .toArray();
    boolean first = mail.self() == (clientsOnly ? cells.firstClient() : 0);
    Instruments instruments = mail.endpoint().instruments();
    return Arrays.stream(Pulse.Setting.values())
        .map(setting -> new Pulse(mail, instruments, mail.random(), setting, others, first))
        .toArray(Pulse[]::new);
  }

  @Override
  public long tickMicros() {
    return hub ? HUB_TICK_MICROS : Program.super.tickMicros();
  }

  @Override
  public void receive(Message message) {
    if (message.hops() > 0) {
      mail.relay(message);
    } else {
      for (Program part : parts) {
        part.receive(message);
      }
      for (Pulse pulse : pulses) {
        pulse.receive(message.origin(), message.kind(), message.subject());
      }
    }
  }

  @Override
  public void tick(long nowMicros) {
    mail.tick(nowMicros);
    for (Program part : parts) {
      part.tick(nowMicros);
    }
    for (Pulse pulse : pulses) {
      pulse.tick(nowMicros);
    }
  }
}
