package io.cutwatch.node.checking;

import io.cutwatch.ledger.Codec;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.wire.DetectionCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Keeps findings within one entry of the ledger, whose refusal would stop the whole checker. */
final class FindingSizes {
  /** An entry has 15 MiB, and also names the run and the request. */
  private static final int DETECTION_BYTES = (15 << 20) - (4 << 10);

  /** Other conclusions may share its entry. */
  private static final int CONCLUSION_BYTES = 12 << 20;

  /** With no more processes, or gaps, a finding is too small to be worth measuring. */
  private static final int FEW = 500;

  /** The gaps that were last measured. A run's conclusions mostly start with the same. */
  private List<Gap> measured = List.of();

  /** For each count, the bytes of so many of the first of those. */
  private long[] bytesOfFirst = {0};

  private long gapsMeasured;

  static boolean fits(Detection detection) {
    return detection.cut().size() <= FEW
        || DetectionCodec.encode(detection).length <= DETECTION_BYTES;
  }

  /** If need be, one gap stands for many. */
  synchronized Conclusion fitted(Conclusion whole) {
    int count = whole.gaps().size();
    if (count <= FEW) {
      return whole;
    }
    measure(whole.gaps());
    int room = CONCLUSION_BYTES - Codec.encode(whole.terms()).length;
    long tailBytes = bytesOfFirst[count] - bytesOfFirst[count - FEW / 2];
    int kept = count;
    while (kept > FEW && bytesOfFirst[kept - FEW / 2] + tailBytes > room) {
      kept -= kept / 4;
    }
    return kept == count ? whole : withGaps(whole, kept);
  }

  private void measure(List<Gap> gaps) {
    if (bytesOfFirst.length <= gaps.size()) {
      bytesOfFirst = Arrays.copyOf(bytesOfFirst, 2 * gaps.size());
    }
    for (int i = GapList.commonStart(measured, gaps); i < gaps.size(); i++) {
      bytesOfFirst[i + 1] = bytesOfFirst[i] + Codec.encode(gaps.get(i)).length;
      gapsMeasured++;
    }
    measured = gaps;
  }

  synchronized long gapsMeasured() {
    return gapsMeasured;
  }

  /** The watch's own gaps come last, so it leaves out the middle. */
  private static Conclusion withGaps(Conclusion whole, int kept) {
    List<Gap> all = whole.gaps();
    int head = kept - FEW / 2;
    int tail = all.size() - FEW / 2;
    List<Gap> omitted = all.subList(head, tail);
    List<Gap> gaps = new ArrayList<>();
    boolean lost = omitted.stream().allMatch(Gap::lost);
    gaps.add(new Gap(Gap.WHOLE_RUN, omitted.size() + " further gaps", lost, null, null, null));
    gaps.addAll(all.subList(tail, all.size()));
    return whole.withGaps(GapList.join(all, head, gaps));
  }
}
