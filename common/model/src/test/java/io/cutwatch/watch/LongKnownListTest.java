package io.cutwatch.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutwatch.model.Detection;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongKnownListTest {
  private static final int ENTRIES = 1_000;

  /** A search makes kilobytes of garbage, which tells it apart without timing anything. */
  @Test
  void anEntryForAnotherKeyTakesNoSearch() {
    var known =
        new KnownBindings(
            ConditionParser.parse("lock[$k]@$p AND lock[$k]@$q"),
            IntStream.range(0, ENTRIES).mapToObj(key -> Map.of("k", "" + key, "p", "b")).toList());
    assertThat(known.covers(withKey("7"))).isTrue();
    Detection unknown = withKey("other");
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    boolean covered = known.covers(unknown);
    long garbage = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(covered).isFalse();
    assertThat(garbage / ENTRIES).isLessThan(1_000);
  }

  private static Detection withKey(String key) {
    return new Detection(
        "w", "i", Map.of("k", key, "p", "a", "q", "b"), List.of(), null, true, List.of());
  }
}
