package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Arming;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReleasedBaseTest {
  private static final String VERSION_1 =
      "AQAAAgEGZ2FwcGVkBHVwQGEBAWMMaXQgdG9vayBwYXJ0AYwBAAABBQoBAwIFd2hvbGUEdXBAYgABeAEAAQQAAAAAAAAAAA==";

  /**
   * Release 0.1.0 wrote these. Two processes held key k, in turn, k % 3 + 1 times each. Then came
   * the base, the same turns again, and a clash on two keys.
   */
  @Test
  void aRunThatWasTrimmedInVersionOneKeepsItsNumbersThroughLaterBases() throws IOException {
    byte[] a = resource("base-1/a");
    byte[] b = resource("base-1/b");
    var expected = Map.of("7", List.of(5L, 5L), "50", List.of(7L, 7L));
    var run = new TrimmedRun(new MemoryBase(1, Map.of(), resource("base-1/base")));
    assertThat(run.stored.base().cutoff(1).offset()).isGreaterThan(a.length / 3);
    run.check(a, b);
    assertThat(run.clashes).isEqualTo(expected);

    run.checkAndTrim(Arrays.copyOf(a, a.length * 3 / 4), Arrays.copyOf(b, b.length * 3 / 4));
    assertThat(run.stored.allBytes()).isEqualTo(run.stored.ownBytes());
    run.clashes.clear();
    run.check(a, b);
    assertThat(run.clashes).isEqualTo(expected);
  }

  /** Release 0.5.0 made this base, of the first half of those histories. */
  @Test
  void aBaseOfVersionSixKeepsItsNumbersAndServesTheNextBase() throws IOException {
    byte[] a = resource("base-1/a");
    byte[] b = resource("base-1/b");
    var expected = Map.of("7", List.of(5L, 5L), "50", List.of(7L, 7L));
    var run = new TrimmedRun(new MemoryBase(1, Map.of(), resource("base-6/base")));
    assertThat(run.stored.base().cutoff(1).offset()).isGreaterThan(a.length / 3);
    run.check(a, b);
    assertThat(run.clashes).isEqualTo(expected);

    run.checkAndTrim(Arrays.copyOf(a, a.length * 3 / 4), Arrays.copyOf(b, b.length * 3 / 4));
    assertThat(run.stored.allBytes()).isGreaterThan(run.stored.ownBytes());
    run.clashes.clear();
    run.check(a, b);
    assertThat(run.clashes).isEqualTo(expected);
    assertThat(run.bounds).isEmpty();
  }

  private static byte[] resource(String name) throws IOException {
    try (var in = ReleasedBaseTest.class.getResourceAsStream("/" + name)) {
      return in.readAllBytes();
    }
  }

  @Test
  void versionOneOpensWhole() {
    byte[] bytes = Base64.getDecoder().decode(VERSION_1);
    Base base = new MemoryBase(1, Map.of(), bytes).base();

    List<Gap> missed = List.of(Gap.trimmed("c", "it took part", 70L));
    assertThat(base.coverage(new Arming(1, new WatchSpec("gapped", "up@a", null), null)))
        .isEqualTo(new WatchCoverage("gapped", "up@a", missed, null, false, Map.of(5L, 9L)));
    assertThat(base.coverage(new Arming(2, new WatchSpec("whole", "up@b", null), null)))
        .isEqualTo(new WatchCoverage("whole", "up@b", List.of(), 60L, true, Map.of()));
    assertThat(base.uncounted(ConditionParser.parse("up@b"))).containsExactly(4);
  }
}
