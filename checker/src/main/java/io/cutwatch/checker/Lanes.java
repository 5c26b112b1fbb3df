package io.cutwatch.checker;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.List;
import java.util.stream.IntStream;

/** Which lanes check a watch of a spread run. Every node works it out alike. */
public final class Lanes {
  /** One share of a watch's instances, and the lane that checks it. */
  public record Place(String lane, int share, int shares) {}

  private Lanes() {}

  public static List<Place> of(WatchSpec spec, int spread) {
    List<Term> terms = ConditionParser.parse(spec.condition()).terms();
    if (terms.stream().anyMatch(term -> term.key() instanceof Variable)) {
      return IntStream.range(0, spread)
          .mapToObj(share -> new Place("keys-" + share, share, spread))
          .toList();
    }
    // A watch that may follow thousands of processes would keep those beside it waiting.
    long hash = Hashes.of(0, spec.name());
    boolean narrow = terms.stream().allMatch(term -> term.process() instanceof Name);
    String lane = narrow ? "few-" + Math.floorMod(hash, spread) : "wide-" + Long.toHexString(hash);
    return List.of(new Place(lane, 0, 1));
  }
}
