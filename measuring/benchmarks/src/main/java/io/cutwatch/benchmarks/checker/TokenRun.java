package io.cutwatch.benchmarks.checker;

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
 * with parts or gauges, and records that for {@link ReplayRun}. Forty matches a second are planted.
 * Arguments: directory, form, seconds, and how many other messages each process sends a second.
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
    SHARDS("committed[$k]@$a > stored[$k]@$b", 2);

    final String condition;
    final int changes;

    boolean hasGauges() {
      return condition.contains(" > ");
    }

    Form(String condition, int changes) {
      this.condition = condition;
      this.changes = changes;
    }
  }

  private final World world = new World(PROCESSES, 1);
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
      if (tick % TICKS_PER_PLANT == 0) {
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
    Runnable write = () -> use(to, account, next++, () -> busy.clear(account));
    world.send(from, relay, () -> world.send(relay, to, write));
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
    set(process, account, token, true);
    world.later(
        () -> {
          set(process, account, token, false);
          done.run();
        });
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
