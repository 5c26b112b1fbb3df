package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Arming;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReleasedBaseTest {
  private static final String VERSION_1 =
      "AQAAAgEGZ2FwcGVkBHVwQGEBAWMMaXQgdG9vayBwYXJ0AYwBAAABBQoBAwIFd2hvbGUEdXBAYgABeAEAAQQAAAAAAAAAAA==";

  @Test
  void versionOneOpensWhole() {
    byte[] bytes = Base64.getDecoder().decode(VERSION_1);
    Base base =
        Base.read((at, n) -> Arrays.copyOfRange(bytes, (int) at, (int) at + n), bytes.length);

    List<Gap> missed = List.of(Gap.trimmed("c", "it took part", 70L));
    assertThat(base.standing(new Arming(1, new WatchSpec("gapped", "up@a", null), null)))
        .isEqualTo(new Standing("gapped", "up@a", missed, null, false, Map.of(5L, 9L)));
    assertThat(base.standing(new Arming(2, new WatchSpec("whole", "up@b", null), null)))
        .isEqualTo(new Standing("whole", "up@b", List.of(), 60L, true, Map.of()));
    assertThat(base.uncounted("whole", "up@b", 0)).isEqualTo(4);
  }
}
