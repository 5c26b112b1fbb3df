import java.util.concurrent.Semaphore;
import org.apache.zookeeper.ZooKeeper;

/** Keeps many writes in flight at each server. ZooKeeperLoad SERVER,... and those of Slices. */
final class ZooKeeperLoad {
  private static final int IN_FLIGHT = 200;

  public static void main(String[] arguments) throws Exception {
    var slices = new Slices(arguments, 1);
    for (String server : arguments[0].split(",")) {
      var client = new ZooKeeper(server, 60_000, event -> {});
      new Thread(() -> write(client, slices)).start();
    }
    slices.report();
  }

  private static void write(ZooKeeper client, Slices slices) {
    var room = new Semaphore(IN_FLIGHT);
    while (true) {
      slices.awaitTurn();
      room.acquireUninterruptibly();
      client.setData(
          "/",
          new byte[100],
          -1,
          (code, path, context, stat) -> {
            slices.done.add(code == 0 ? 1 : 0);
            room.release();
          },
          null);
    }
  }
}
