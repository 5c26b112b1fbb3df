package io.cutwatch.agent.notices;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.agent.notices.Programs.End;
import io.cutwatch.agent.notices.Programs.Program;
import io.cutwatch.agent.notices.World.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds what the agents record at each change of a flag to what truly came before it. */
class TrueOrderTest {
  private static final int SEEDS = Integer.getInteger("agent.seeds", 400);
  private static final int ROOMY = 1 << 12;

  @Test
  void noOrderIsInventedAndEachThatIsLostIsADoubt() {
    int known = 0;
    int doubted = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var play = new Play(seed, 2 + seed % 5, 1 + seed % 3, /* hasFaults= */ true);
      play.steps(1500);
      known += play.known;
      doubted += play.doubted;
    }
    assertThat(doubted).isBetween(known / 20, known * 20);
  }

  @Test
  void noOrderIsLostThoughTheBudgetIsSpentIfEveryDatagramComesInTime() {
    for (int seed = 0; seed < SEEDS / 2; seed++) {
      var play = new Play(seed, 2 + seed % 12, 2 + seed % 3, /* hasFaults= */ false);
      play.steps(1500);
      assertThat(play.doubted).as("seed %d", seed).isZero();
    }
  }

  @Test
  void oneHostLosesNoOrderEvenWithMoreProcessesThanANoticeLists() {
    for (int seed = 0; seed < SEEDS / 20; seed++) {
      int size = seed % 5 == 0 ? 2 * News.MOST_LISTED : 2 + seed % 7;
      var play = new Play(seed, size, 1, /* hasFaults= */ false);
      play.steps(300 * size);
      assertThat(play.doubted).as("seed %d", seed).isZero();
      assertThat(play.known).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void talkWithNoNewsCostsOnlyTheBudget(int hosts) {
    var play = new Play(0, 2, hosts, /* hasFaults= */ false);
    End client = play.connect(play.all.get(0), play.all.get(1), 5000);
    client.owner.change();
    client.peer.owner.change();
    for (int i = 0; i < 10_000; i++) {
      for (End writer : List.of(client, client.peer)) {
        writer.write(1, 1);
        writer.peer.read(1);
      }
    }
    assertThat(play.world.datagrams + play.world.boardPuts).isLessThan(20);
    assertThat(play.world.doubts).isLessThanOrEqualTo(hosts == 1 ? 0 : 1010);
    assertThat(client.owner.recorded.changes).containsExactly(1, 1);
  }

  private static final class Play {
    final World world;
    final List<Program> all = new ArrayList<>();
    int known;
    int doubted;
    private final int seed;
    private final Random random;
    private final boolean hasFaults;
    private final boolean hasShortWrites;
    private final int stepsForAChange;
    private final List<End> clients = new ArrayList<>();

    Play(int seed, int size, int hostCount, boolean hasFaults) {
      this.seed = seed;
      this.hasFaults = hasFaults;
      world = new World(new Random(seed).nextLong(), size);
      random = world.random;
      hasShortWrites = sometimes();
      stepsForAChange = pick(List.of(3, 10, 60));
      world.delays = sometimes();
      world.loss = sometimes() ? pick(List.of(0.05, 0.5, 1.0)) : 0;
      List<Host> hosts =
          IntStream.range(0, hostCount)
              .mapToObj(
                  i -> world.new Host(i + 1, sometimes() ? 2 : ROOMY, sometimes() ? 3 : 1 << 20))
              .toList();
      var programs = new Programs(world);
      for (int i = 0; i < size; i++) {
        int budget = i > 1 && sometimes() ? 0 : sometimes() ? 1_000_000_000 : 1;
        all.add(programs.new Program(i, hosts.get(i % hostCount), budget));
        all.get(i).listen();
      }
    }

    private boolean sometimes() {
      return hasFaults && random.nextInt(3) == 0;
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    End connect(Program client, Program server, int port) {
      End end = Objects.requireNonNull(client.dial(server, port));
      end.begin();
      server.accept();
      end.finishConnect();
      return end;
    }

    void steps(int count) {
      for (int step = 0; step < count; step++) {
        Program program = pick(all);
        int choice = random.nextInt(100);
        if (random.nextInt(stepsForAChange) == 0) {
          changeAndCheck(program);
        } else if (choice < 8) {
          dial(program, step);
        } else if (choice < 25 && hasFaults) {
          stir(program);
        } else if (!program.ends.isEmpty()) {
          use(pick(program.ends));
        }
      }
    }

    private void dial(Program client, int step) {
      Program server = pick(all);
      if (!hasFaults) {
        if (client.ends.size() < 6) {
          connect(client, server, 5000 + step);
        }
        return;
      }
      int port = 5000 + random.nextInt(2);
      clients.removeIf(end -> end.atClose != null && (end.hasReset || end.peer.atClose != null));
      if (clients.stream()
          .noneMatch(
              end ->
                  end.peer.owner == server
                      && end.address.getPort() == port
                      && end.address.getAddress().equals(client.address.getAddress()))) {
        // Linux takes a while to give a port out again, and no datagram is that late.
        world.deliverAll();
        world.now += Network.OPENING_NANOS;
        End end = client.dial(server, port);
        if (end != null) {
          clients.add(end);
        }
      }
    }

    private void stir(Program program) {
      world.deliverOne();
      if (!program.isListening) {
        program.listen();
      } else if (!program.backlog.isEmpty()) {
        program.accept();
      } else if (random.nextInt(30) == 0) {
        program.restart();
      } else if (random.nextInt(5) == 0) {
        world.now += random.nextInt(600_000_000);
        program.agent(Network::catchUp);
      }
    }

    private void use(End end) {
      int choice = random.nextInt(100);
      if (!end.hasBegun) {
        end.begin();
      } else if (choice < 4) {
        end.close(/* resets= */ !end.isOpen || sometimes());
      } else if (!end.isOpen) {
        end.finishConnect();
      } else if (end.peer.atClose != null
          && choice < 20
          && (hasFaults || end.hasNothingButAClose())) {
        // A reset does not say what it has overtaken, and may then be a doubt.
        end.fail(end.peer.atClose);
      } else if (choice < 6 && end.atShutdown == null) {
        end.shutDown();
      } else if (choice < 55 && end.atShutdown == null) {
        int offered = 1 + random.nextInt(4);
        end.write(offered, hasShortWrites && sometimes() ? random.nextInt(offered) : offered);
      } else if (!end.unread.isEmpty() && choice < 60) {
        end.peek();
      } else if (!end.unread.isEmpty()) {
        end.read(1 + random.nextInt(end.unread.size()));
      } else if (end.peer.atShutdown != null) {
        end.readEnd(end.peer.atShutdown);
      }
    }

    private void changeAndCheck(Program program) {
      if (!program.hasAgent) {
        return;
      }
      program.change();
      for (Program other : all) {
        int truly = program.truth.changes[other.number];
        int heard = program.recorded.changes[other.number];
        if (heard > truly) {
          throw new AssertionError("seed " + seed + " invents an order");
        }
        if (heard == truly) {
          known += other == program || truly == 0 ? 0 : 1;
        } else {
          doubted++;
          long at = other.changeTimes.get(truly - 1);
          assertThat(
                  at < Math.max(program.recorded.doubtedAt, world.sendersDoubtedAt)
                      || truly <= world.doubtedBySenders[other.number])
              .as("seed %d has a doubt for the order that it lost", seed)
              .isTrue();
        }
      }
    }
  }
}
