package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.results.Proof;
import io.cutwatch.model.Gap;
import java.util.List;

/**
 * A match on its way to being reported. Only the clocks of its proof are left to work out, and what
 * is read meanwhile changes nothing else in it.
 *
 * @param afterGaps those in which an earlier match may hide
 * @param isNumberedFromFloor see {@link Intervals#isNumberedFromFloor}
 * @param isOfALaterArming it is not to be reported after all
 */
public record Finding(
    Instance instance,
    Proof proof,
    List<Gap> afterGaps,
    boolean isNumberedFromFloor,
    boolean isOfALaterArming) {}
