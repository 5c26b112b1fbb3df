package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Gap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The gaps that other checkers met before the matches that they committed. This one leaves those
 * instances undecided, and so may never meet them.
 */
final class RivalGaps {
  private static final int MAX_GAPS = 128;

  private final Set<Gap> gaps = new LinkedHashSet<>();

  /**
   * Takes over what a detection names, but for the gaps of the run, which every checker finds.
   *
   * @param inherited those of the base. They count, or each checker would add as many again
   */
  void adopt(List<Gap> named, List<Gap> inherited) {
    for (Gap gap : named) {
      boolean doubted = gap.hasADoubt() || gap.equals(Gap.FURTHER_DOUBTS);
      if (!(doubted || WallGaps.isOne(gap)) || gaps.contains(gap) || inherited.contains(gap)) {
        continue;
      }
      if (gaps.size() + inherited.size() < MAX_GAPS) {
        gaps.add(gap);
      } else {
        gaps.add(doubted ? Gap.FURTHER_DOUBTS : Gap.FURTHER_CLOCKS);
      }
    }
  }

  Set<Gap> all() {
    return gaps;
  }

  void save(Saver out) {
    out.put(gaps.size());
    for (Gap gap : gaps) {
      out.put(gap.process()).put(gap.reason()).put(Objects.requireNonNullElse(gap.history(), ""));
      out.put(Objects.requireNonNullElse(gap.fromMicros(), WallGaps.NO_TIME));
      out.put(Objects.requireNonNullElse(gap.toMicros(), WallGaps.NO_TIME));
    }
  }

  void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      gaps.add(
          new Gap(
              in.nextText(),
              in.nextText(),
              true,
              history(in),
              WallGaps.time(in),
              WallGaps.time(in)));
    }
  }

  private static @Nullable String history(Loader in) {
    String history = in.nextText();
    return history.isEmpty() ? null : history;
  }
}
