package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.index.Shortcuts;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.model.Clocks;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Watches on keys with parts try no pairs of values, however many tokens an account has had. */
class TokensEffortTest {
  private static final int WRITES = 8_000;
  private static final int ROUND = 200;
  private static final String FENCE = "writing[$k,$x]@$a AND wrote[$k,$y]@$b AND $x < $y";
  private static final String LOCK = "lock[$k]@$a AND lock[$k]@$b";
  private static final Shortcuts NO_GO_BETWEENS = Shortcuts.USUAL.withoutGoBetweens();

  enum Story {
    STAMPED,
    /** Only the wall clock orders the writers. */
    LEASES,
    /** One of the first writers is killed in its write. */
    KILL,
    /** One token at the start is greater than all that follow. */
    OUTLIER,
    /** Tokens are drawn from a few, in no order. */
    SHUFFLED,
    /** Each write also sets two gauges. */
    GAUGES
  }

  /**
   * The last column says how many changes of each write the watch reads. A gauge that gets or loses
   * its value is a change of a derived flag too.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        FENCE + "; STAMPED; 3",
        FENCE + " AND testing@p0; STAMPED; 3",
        FENCE + " AND NOT testing@$a AND $k IN eu-*; STAMPED; 3",
        FENCE + " WITHIN 1us; LEASES; 3",
        FENCE + " WHILE ALIVE; KILL; 3",
        "writing[$k,$x]@$a AND ALL copied[$k,$y]@replica-* AND $x < $y; STAMPED; 4",
        "writing[$k,$x]@$a AND AT LEAST 2 copied[$k,$y]@* AND $x < $y; STAMPED; 4",
        "writing[$k,$x]@$a AND wrote[$k,$y]@$a AND $x < $y; STAMPED; 3",
        "writing[$k,$x]@$a AND writing[$k,$y]@$b AND $x > $y + 1; STAMPED; 2",
        "writing[$k,$x]@$a AND writing[$k,$y]@$b AND $x != $y; SHUFFLED; 2",
        "wrote[$k,$x]@$a AND wrote[$j,$x]@$b AND $k != $j; STAMPED; 1",
        "copied[$k,$x]@$a AND copied[$j,$x]@$b AND $k != $j; STAMPED; 2",
        "size[$k,$x]@$a != stored[$k,$y]@$b AND $x < $y; GAUGES; 6",
        "sending[$x]@$a AND sent[$y]@$b AND $x < $y; STAMPED; 3",
      })
  void aChangeCostsAtMostHalfAsMuchAgainAsOneOfALock(String condition, Story story, int changes) {
    // The measure is a lock that takes a search for each holder. A go-between makes that far
    // cheaper.
    double bound = 1.5 * effort(LOCK, Story.STAMPED, WRITES, 0, NO_GO_BETWEENS) / 2;
    assertThat(effort(condition, story, WRITES, 0, NO_GO_BETWEENS) / changes).isLessThan(bound);
    assertThat(effort(condition, story, WRITES, 0) / changes).isLessThan(bound);
  }

  @Test
  void atMostTwiceAsMuchIfThoseThatWroteNeverHearOfEachOther() {
    assertThat(effort(FENCE.replace("wrote", "copied"), Story.STAMPED, WRITES, 0) / 4)
        .isLessThan(2 * effort(LOCK, Story.STAMPED, WRITES, 0) / 2);
  }

  @ParameterizedTest
  @CsvSource({"KILL", "OUTLIER"})
  void anOldKeyThatMatchesEachNewOneIsFoundWithoutThoseBetween(Story story) {
    assertThat(effort(FENCE, story, WRITES, WRITES / 2))
        .isLessThan(4.2 * effort(FENCE, story, WRITES / 4, WRITES / 8));
  }

  private static double effort(String condition, Story story, int writes, int detections) {
    return effort(condition, story, writes, detections, Shortcuts.USUAL);
  }

  private static double effort(
      String condition, Story story, int writes, int detections, Shortcuts shortcuts) {
    var run =
        new ScriptedRun(64 << 20, TaskRunner.INLINE, Thresholds.USUAL.with(shortcuts), condition);
    var service = new Service(run, story);
    for (int token = 1; token <= writes; token++) {
      service.write(token);
      if (token % ROUND == 0) {
        run.sight(service.now, service.all.toArray(ScriptedProbe[]::new));
      }
    }
    assertThat(run.detections).hasSize(detections);
    return run.checker.effort();
  }

  /**
   * A server lets one of eight clients write at a time. Two replicas hear of it, and tell nobody.
   */
  private static final class Service {
    final Random random = new Random(1);
    final List<ScriptedProbe> all;
    final Story story;
    long now;

    Service(ScriptedRun run, Story story) {
      this.story = story;
      all =
          IntStream.range(0, 11)
              .mapToObj(i -> run.openLive((i < 9 ? "p" : "replica-") + i))
              .toList();
      set(all.get(0), "wrote", "eu-0," + Long.MAX_VALUE, story == Story.OUTLIER);
      all.get(0).probe().flag("testing").set(true);
      ScriptedProbe killed = run.openLive("killed");
      set(killed, "writing", "eu-0,0", story == Story.KILL);
      killed.seal(now);
      now += 2_000_000;
      run.goBy(Clocks.EXACT);
      run.ship(killed);
    }

    void write(int token) {
      ScriptedProbe client = all.get(1 + random.nextInt(8));
      String account = "eu-" + token % 2;
      String key = account + "," + (story == Story.SHUFFLED ? random.nextInt(5) : token);
      send(all.get(0), client);
      if (story == Story.GAUGES) {
        client.probe().keyedGauge("size").set(key, token);
        client.probe().keyedGauge("stored").set(key, token);
        client.probe().keyedGauge("size").clear(key);
      }
      for (boolean up : new boolean[] {true, false}) {
        set(client, "lock", account, up);
        set(client, "writing", key, up);
        set(client, "sending", "" + token, up);
        set(client, "wrote", key, true);
        set(client, "sent", "" + token, true);
      }
      send(client, all.get(0));
      for (ScriptedProbe replica : all.subList(9, 11)) {
        send(client, replica);
        set(replica, "copied", key, true);
      }
    }

    private void set(ScriptedProbe process, String flag, String key, boolean up) {
      now += 10;
      process.setWall(now);
      process.probe().keyedFlag(flag).set(key, up);
    }

    private void send(ScriptedProbe from, ScriptedProbe to) {
      if (story != Story.LEASES) {
        ScriptedRun.send(from, to);
      }
    }
  }
}
