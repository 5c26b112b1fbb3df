package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import java.util.stream.IntStream;

/** The bulk of the traffic among quorums: a leader copies entries, and its followers confirm. */
final class Replication implements Program {
  private static final int MESSAGES_PER_ENTRY = 2 * (Cells.GROUP_SIZE - 1);

  private final Mail mail;
  private final int[] group;
  private final Pace pace;

  Replication(LockService service, Mail mail) {
    this.mail = mail;
    Cells cells = service.cells;
    group = groupOf(service, mail.self());
    int groups = cells.count * cells.parameters.groupsPerCell;
    double entries = service.requestMessagesPerSecond() / MESSAGES_PER_ENTRY / groups;
    pace = new Pace(cells.leadsGroup(mail.self()) ? entries : 0, mail.random());
  }

  /** The leader, and four others of its cell. Groups overlap, as the shards of a database do. */
  static int[] groupOf(LockService service, int leader) {
    int first = service.cells.cell(leader) * service.cells.size;
    IntStream others =
        service.workload.randomOf(-2 - leader).ints(first, first + service.cells.size);
    return IntStream.concat(IntStream.of(leader), others)
        .distinct()
        .limit(Cells.GROUP_SIZE)
        .toArray();
  }

  @Override
  public void receive(Message message) {
    if (message.kind() == Kind.COPY) {
      mail.send(message.origin(), Kind.RECEIPT, 0);
    }
  }

  @Override
  public void tick(long nowMicros) {
    mail.endpoint().tally().add(Counter.SHED, pace.shed(nowMicros));
    for (; pace.isDue(nowMicros); pace.did(1)) {
      for (int follower = 1; follower < group.length; follower++) {
        mail.send(group[follower], Kind.COPY, 0);
      }
    }
  }
}
