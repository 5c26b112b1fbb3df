package io.cutwatch.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GlobIndexTest {
  private final Random random = new Random(1);

  @Test
  void itAnswersAsAScanDoes() {
    List<String> names = Stream.generate(() -> text(14)).limit(2_000).toList();
    var index = new GlobIndex(names);
    for (int round = 0; round < 5_000; round++) {
      var glob = new Glob(Stream.generate(() -> text(8)).limit(1 + random.nextInt(3)).toList());
      assertThat(index.matchesAny(glob))
          .as("%s", glob)
          .isEqualTo(names.stream().anyMatch(glob::matches));
      assertThat(index.matching(glob)).isEqualTo(names.stream().filter(glob::matches).toList());
    }
  }

  @Test
  void aGlobForEachShardDoesNotScanTheRosterEachTime() {
    var check =
        new RosterCheck(
            IntStream.range(0, 50_000)
                .mapToObj(i -> "replica-%d-of-shard-%05d-eu".formatted(i % 2, i / 2))
                .toList());
    for (int shard = 0; shard < 10_000; shard++) {
      check.check(
          ConditionParser.parse("AT LEAST 2 leader@replica-*-of-shard-%05d-*".formatted(shard)));
    }
    assertThat(check.comparisons()).isLessThan(500_000);
  }

  private String text(int bound) {
    return random
        .ints(random.nextInt(bound), 'a', 'd')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
