package io.cutwatch.store.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CopyTest {
  @Test
  void copiesFillEachOthersHolesUpToOneThatAllHave() {
    Copy one = copyOf(0, 10, 20, 30, 50, 60);
    Copy other = copyOf(0, 5, 10, 20);
    assertThat(one.end()).isEqualTo(60);
    assertThat(Copy.jointLength(List.of(one))).isEqualTo(10);
    assertThat(Copy.jointLength(List.of(one, other))).isEqualTo(30);
  }

  private static Copy copyOf(long... bounds) {
    var coverage = new Coverage();
    for (int i = 0; i < bounds.length; i += 2) {
      coverage.add(1, bounds[i], bounds[i + 1], 0);
    }
    return coverage.copies().get(0);
  }
}
