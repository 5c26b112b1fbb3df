package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;

import io.cutwatch.model.Clocks;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A correct server that hands keys of the flag {@code held} from client to client, every 200 ms.
 * Each holder is {@code busy} for a moment. Every eighth round, all let go and one writes.
 *
 * @param permits how many hold a key at once
 */
record HandOvers(Way way, int clients, int keys, int permits) {
  /** What orders a holder after the one before. */
  enum Way {
    STAMPS,
    /** The hosts' clocks differ by more than a hand-over takes. */
    STAMPS_WITH_SKEW,
    /** Some holders of the first round die with their keys. */
    STAMPS_AFTER_KILLS,
    /** Only a pause of 60 ms. */
    CLOCK,
    /** The server misses the stamp of each release. */
    DOUBTS
  }

  private static final long ROUND_MICROS = 200_000;
  private static final long PAUSE_MICROS = 60_000;
  private static final int KILLS = 3;

  /** Plays so many holds, and lets the checker at each round by way of {@code check}. */
  void play(ScriptedRun run, int holds, Consumer<Runnable> check) {
    var server = new Server(run);
    int perRound = keys * Math.max(1, permits / 2);
    for (int round = 0; round < holds / perRound; round++) {
      server.play(round);
      check.accept(server::ship);
    }
  }

  private final class Server {
    private final ScriptedRun run;
    private final Random random = new Random(1);
    private final ScriptedProbe self;
    private final List<ScriptedProbe> living = new ArrayList<>();
    private final List<List<ScriptedProbe>> holders = new ArrayList<>();
    private long now;

    Server(ScriptedRun run) {
      this.run = run;
      self = run.openLive("server");
      for (int i = 0; i < clients; i++) {
        living.add(run.openLive("p" + i, way == Way.STAMPS_WITH_SKEW ? "host" + i : "host"));
      }
      IntStream.range(0, keys).forEach(key -> holders.add(new ArrayList<>()));
      run.goBy(new Clocks(Clocks.DEFAULT_TOLERANCE_MICROS, List.of()));
    }

    void play(int round) {
      now = (round + 1) * ROUND_MICROS;
      if (round == 1 && way == Way.STAMPS_AFTER_KILLS) {
        holders.stream().flatMap(List::stream).distinct().limit(KILLS).toList().forEach(this::kill);
        now += PAUSE_MICROS;
      }
      boolean writes = round % 8 == 7;
      for (int key = 0; key < keys; key++) {
        List<ScriptedProbe> own = holders.get(key);
        while (own.size() > (writes ? 0 : permits / 2)) {
          release(own.remove(random.nextInt(own.size())), "held", key);
        }
      }
      pause();
      for (int key = 0; writes && key < keys; key++) {
        release(grant("write", key), "write", key);
      }
      pause();
      for (int key = 0; key < keys; key++) {
        while (holders.get(key).size() < Math.min(permits, living.size())) {
          holders.get(key).add(grant("held", key));
        }
      }
    }

    private void pause() {
      now += way == Way.CLOCK ? PAUSE_MICROS : 0;
    }

    private void kill(ScriptedProbe holder) {
      holder.seal(now);
      run.ship(holder);
      living.remove(holder);
      holders.forEach(each -> each.remove(holder));
    }

    private ScriptedProbe grant(String flag, int key) {
      ScriptedProbe client;
      do {
        client = living.get(random.nextInt(living.size()));
      } while (holders.get(key).contains(client));
      send(self, client);
      at(client).probe().keyedFlag(flag).set(key, true);
      client.probe().flag("busy").set(true);
      client.probe().flag("busy").set(false);
      return client;
    }

    private void release(ScriptedProbe client, String flag, int key) {
      at(client).probe().keyedFlag(flag).set(key, false);
      if (way == Way.DOUBTS) {
        at(self).probe().acceptLost();
      } else if (way != Way.CLOCK) {
        send(client, self);
      }
    }

    private ScriptedProbe at(ScriptedProbe process) {
      process.setWall(++now + (way == Way.STAMPS_WITH_SKEW ? process.id() % 6 * 1_000 : 0));
      return process;
    }

    void ship() {
      run.sight(now, Stream.concat(Stream.of(self), living.stream()).toArray(ScriptedProbe[]::new));
    }
  }
}
