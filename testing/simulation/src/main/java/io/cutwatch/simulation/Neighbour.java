package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.properties.Recording;
import io.cutwatch.wire.HostId;
import java.util.Collections;
import java.util.List;

/**
 * A second run on the same cluster, whose histories have the same ids but other bytes. It shares
 * the stores' logs and links, and is deleted while it is still being written.
 */
final class Neighbour {
  private static final String RUN = "neighbour";
  private static final int HISTORY_BYTES = 200;
  private static final int WRITES = 10;

  private final World world;
  private final SimulatedHost host;

  Neighbour(World world) {
    this.world = world;
    host = new SimulatedHost(HostId.PLAYER + "-neighbour", RUN, world);
  }

  void schedule(long millis) {
    for (long id : world.spools.keySet()) {
      byte[] bytes = new byte[HISTORY_BYTES];
      world.random.nextBytes(bytes);
      var history =
          new Recording.History(id, "", "", bytes, false, false, Collections.emptyNavigableMap());
      FakeSpool spool = new FakeSpool(history, world.time, world.bug);
      host.spools.put(id, spool);
      for (int i = 0; i < WRITES; i++) {
        world.time.after(
            world.random.nextLong(millis),
            () -> spool.publish(spool.length() + HISTORY_BYTES / WRITES));
      }
    }
    world.ledger.apply(
        new Command.StartRun(RUN, null, List.of(host.name), List.of(), 0, true, null));
    host.startShipper();
    world.time.after(
        world.random.nextLong(millis), () -> world.ledger.apply(new Command.DeleteRun(RUN)));
  }
}
