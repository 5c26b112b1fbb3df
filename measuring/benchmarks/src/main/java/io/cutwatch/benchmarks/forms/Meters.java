package io.cutwatch.benchmarks.forms;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.BitSet;

/** Programs that keep numbers in gauges. */
final class Meters {
  private Meters() {}

  /** Each queue is over 100 for half of the time, and never for long. */
  static void queues(Service service) {
    service.repeat(
        () -> service.anyOf(service.apps).setGauge("depth", service.random.nextInt(200)));
  }

  static void quotas(Service service) {
    service.repeat(
        () -> {
          int team = service.anyKey();
          Node server = service.anyOf(service.apps);
          long quota = service.newKey();
          server.setGauge("quota", team, quota);
          server.setGauge("used", team, quota - service.random.nextInt(100));
        });
  }

  /** A collector's safe point is the least checkpoint of which it has heard. */
  static void checkpoints(Service service) {
    Node collector = service.start("collector");
    int feeds = service.size.keys();
    var reported = new BitSet();
    int[] next = {0};
    int[] unreported = {0};
    service.repeat(
        () -> {
          int position = next[0]++;
          Node owner = service.apps.get(position % feeds % service.apps.size());
          owner.setGauge("checkpoint", position % feeds, position);
          owner.send(
              collector,
              () -> {
                reported.set(position);
                unreported[0] = reported.nextClearBit(unreported[0]);
                collector.setGauge("safepoint", unreported[0] - (long) feeds);
              });
        });
  }

  /** A shard's leader commits what its follower has stored. */
  static void shards(Service service) {
    long[] committed = new long[service.size.keys()];
    service.repeat(
        () -> {
          int shard = service.anyKey();
          long position = service.newKey();
          Node leader = service.apps.get(shard % service.apps.size());
          Node follower = service.apps.get((shard + service.apps.size() / 2) % service.apps.size());
          follower.setGauge("stored", shard, position);
          follower.send(
              leader,
              () -> {
                committed[shard] = Math.max(committed[shard], position);
                leader.setGauge("committed", shard, committed[shard]);
              });
        });
  }
}
