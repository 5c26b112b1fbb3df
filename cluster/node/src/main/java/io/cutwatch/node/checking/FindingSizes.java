package io.cutwatch.node.checking;

import io.cutwatch.ledger.Codec;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.wire.DetectionCodec;
import java.util.ArrayList;
import java.util.List;

/** Keeps findings within one entry of the ledger, whose refusal would stop the whole checker. */
final class FindingSizes {
  /** An entry has 15 MiB, and also names the run and the request. */
  private static final int DETECTION_BYTES = (15 << 20) - (4 << 10);

  /** Other conclusions may share its entry. */
  private static final int CONCLUSION_BYTES = 12 << 20;

  /** With no more processes, or gaps, a finding is too small to be worth measuring. */
  private static final int FEW = 500;

  private FindingSizes() {}

  static boolean fits(Detection detection) {
    return detection.cut().size() <= FEW
        || DetectionCodec.encode(detection).length <= DETECTION_BYTES;
  }

  /** If need be, one gap stands for many. */
  static Conclusion fitted(Conclusion whole) {
    Conclusion fitted = whole;
    for (int kept = whole.gaps().size();
        kept > FEW && Codec.encode(fitted).length > CONCLUSION_BYTES; ) {
      kept -= kept / 4;
      fitted = withGaps(whole, kept);
    }
    return fitted;
  }

  /** The watch's own gaps come last, so it leaves out the middle. */
  private static Conclusion withGaps(Conclusion whole, int kept) {
    List<Gap> all = whole.gaps();
    int head = kept - FEW / 2;
    int tail = all.size() - FEW / 2;
    List<Gap> omitted = all.subList(head, tail);
    List<Gap> gaps = new ArrayList<>(all.subList(0, head));
    boolean lost = omitted.stream().allMatch(Gap::lost);
    gaps.add(new Gap(Gap.WHOLE_RUN, omitted.size() + " further gaps", lost, null, null, null));
    gaps.addAll(all.subList(tail, all.size()));
    return new Conclusion(
        whole.watch(), whole.factsVersion(), gaps, whole.terms(), whole.share(), whole.shares());
  }
}
