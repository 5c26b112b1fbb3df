package io.cutwatch.benchmarks.checker;

import io.cutwatch.probe.Hold;
import io.cutwatch.probe.Key;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Simulates 600 processes that make 100,000 changes a second, under a lock watch or one on keys
 * with parts, gauges or holds, and records that for {@link ReplayRun}. Forty matches a second are
 * planted, where a match has two intervals. Arguments: directory, form, seconds, and how many other
 * messages each process sends a second.
 */
public final class TokenRun {
  private static final String FENCING = "writing[$k,$x]@$a AND wrote[$k,$y]@$b AND $x < $y";
  private static final int PROCESSES = 600;
  private static final int ACCOUNTS = Integer.getInteger("accounts", 200_000);
  private static final int CHANGES_PER_TICK = (int) (100_000 * World.TICK_MICROS / 1_000_000);
  private static final int TICKS_PER_PLANT = 100;

  enum Form {
    LOCK("lock[$k]@$a AND lock[$k]@$b", 2),
    /** No token repeats, and both flags are lowered after each write. */
    TOKENS(FENCING, 4),
    /** The same, but {@code wrote} stays raised. */
    RAISED(FENCING, 3),
    /** Five replicas commit each index, and never lower the flag. */
    LOG("committed[$k,$x]@$a AND committed[$k,$y]@$b AND $x != $y", 5),
    /** Each process has ten quotas, which it raises before it uses them. */
    LIMIT("used[$k]@$a > quota[$k]@$a", 2),
    /** Each process has ten feeds, and a collector follows the slowest of all. */
    FEEDS("safepoint@$a > checkpoint[$k]@$b", 2),
    /** Each of 6,000 shards has a leader, which commits what its follower has stored. */
    SHARDS("committed[$k]@$a > stored[$k]@$b", 2),
    HOLDS("AT LEAST 2 HOLDS lock[$k]@*", 2),
    /** Ten accounts in a row are the permits of one semaphore. */
    PERMITS("AT LEAST 11 HOLDS permit[$k]@*", 2),
    /** The same with a plain flag, which is up while its process has any permit. */
    HOLDERS("AT LEAST 11 permit[$k]@*", 2),
    /** No key repeats. */
    TWICE("TWICE paid[$k]@*", 2),
    /**
     * One of a shard's two replicas keeps moving, and the old copy goes once the new one is there.
     */
    REPLICAS("AT MOST 1 replica[$k]@* AND placed[$k]@$a", 2);

    final String condition;
    final int changes;

    boolean hasPermits() {
      return this == PERMITS || this == HOLDERS;
    }

    boolean hasGauges() {
      return condition.contains(" > ");
    }

    Form(String condition, int changes) {
      this.condition = condition;
      this.changes = changes;
    }
  }

  private final World world = new World(PROCESSES, 1, true);
  private final Form form;
  private final GaugeLoad gauges;
  private final int[] holders = new int[ACCOUNTS];
  private final BitSet busy = new BitSet();
  private final List<String> expected = new ArrayList<>();
  private long next = ACCOUNTS;

  private TokenRun(Form form) {
    this.form = form;
    gauges = new GaugeLoad(world, form, PROCESSES);
    Arrays.setAll(holders, account -> account % PROCESSES);
  }

  public static void main(String[] args) throws IOException {
    Path directory = Files.createDirectories(Path.of(args[0]));
    var run = new TokenRun(Form.valueOf(args[1].toUpperCase(Locale.ROOT)));
    run.play(Long.parseLong(args[2]) * 1_000_000 / World.TICK_MICROS, Long.parseLong(args[3]));
    run.world.finish(directory);
    Map<String, String> watches = Map.of("watch", run.form.condition);
    Recording.simulated(PROCESSES, run.world.messages, watches, run.world.lengths, run.expected)
        .write(directory);
  }

  private void play(long ticks, long chatter) {
    long changesDue = 0;
    for (long tick = 0; tick < ticks; tick++) {
      for (long left = chatter * PROCESSES * World.TICK_MICROS / 1_000_000; left > 0; left--) {
        int from = world.random.nextInt(PROCESSES);
        world.later(world.letter(from, peerOf(from)));
      }
      for (changesDue += CHANGES_PER_TICK; changesDue > 0; changesDue -= form.changes) {
        if (form == Form.LOG) {
          replicate(world.random.nextInt(PROCESSES), next++, form.changes);
        } else if (form.hasGauges()) {
          gauges.advance();
        } else {
          handOver();
        }
      }
      if (tick % TICKS_PER_PLANT == 0 && !form.hasPermits() && form != Form.REPLICAS) {
        plant(world.random.nextInt(PROCESSES), next++);
      }
      world.tick();
    }
  }

  private int peerOf(int process) {
    return (process + 1 + world.random.nextInt(PROCESSES - 1)) % PROCESSES;
  }

  private void replicate(int process, long index, int replicas) {
    use(process, index, 1, () -> {});
    int follower = (process + 1 + world.random.nextInt(PROCESSES / form.changes)) % PROCESSES;
    if (replicas > 1) {
      world.send(process, follower, () -> replicate(follower, index, replicas - 1));
    }
  }

  /** Through a third process. The n-th account is wanted n times less than the first. */
  private void handOver() {
    int account = busy.nextClearBit((int) Math.pow(ACCOUNTS - 1000, world.random.nextDouble()));
    busy.set(account);
    int from = holders[account];
    int relay = peerOf(from);
    int to = peerOf(relay);
    holders[account] = to;
    Runnable write =
        form == Form.REPLICAS
            ? () -> move(account, from, to)
            : () -> use(to, account, next++, () -> busy.clear(account));
    world.send(from, relay, () -> world.send(relay, to, write));
  }

  /** The replica that stays is on the account's first holder. */
  private void move(int shard, int from, int to) {
    int stays = shard % PROCESSES;
    if (to == from || to == stays) {
      holders[shard] = from;
      busy.clear(shard);
      return;
    }
    world.probe(to).keyedFlag("replica").set(shard, true);
    world.send(
        to,
        from,
        () -> {
          world.probe(from).keyedFlag("replica").set(shard, from == stays);
          if (from == stays) {
            world.probe(from).keyedFlag("placed").set(shard, true);
            world.send(from, to, () -> busy.clear(shard));
          } else {
            busy.clear(shard);
          }
        });
  }

  private void plant(int process, long key) {
    if (form.hasGauges()) {
      gauges
          .plant(process, peerOf(process), key)
          .ifPresent(numbers -> expected.add("watch " + key + " " + numbers));
      return;
    }
    use(process, key, 1, () -> {});
    use(peerOf(process), key, 2, () -> {});
    expected.add("watch " + key + " [1, 1]");
  }

  private void use(int process, long account, long token, Runnable done) {
    if (form == Form.HOLDS || form.hasPermits() || form == Form.TWICE) {
      Hold hold = hold(world.probe(process), account, token);
      world.later(
          () -> {
            hold.close();
            done.run();
          });
      return;
    }
    set(process, account, token, true);
    world.later(
        () -> {
          set(process, account, token, false);
          done.run();
        });
  }

  private Hold hold(Probe probe, long account, long token) {
    return switch (form) {
      case PERMITS, HOLDERS -> probe.keyedFlag("permit").hold(account / 10);
      case TWICE -> probe.keyedFlag("paid").hold(Math.max(account, token));
      default -> probe.keyedFlag("lock").hold(account);
    };
  }

  private void set(int process, long account, long token, boolean up) {
    Probe probe = world.probe(process);
    if (form == Form.LOCK) {
      probe.keyedFlag("lock").set(account, up);
    } else if (form == Form.LOG) {
      probe.keyedFlag("committed").set(Key.of(account, token), true);
    } else {
      probe.keyedFlag("wrote").set(Key.of(account, token), up || form == Form.RAISED);
      probe.keyedFlag("writing").set(Key.of(account, token), up);
    }
  }
}
