package io.cutwatch.verify;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.verify.Parts.Need;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Rings;
import io.cutwatch.watch.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Follows one arc of a ring through a history. It is an interval of its key, which under FOR is
 * numbered among those of all the flag's keys.
 */
final class ArcState extends PartState {
  private final HoldState.Claim claim;
  private long rises;
  private long number;

  ArcState(HoldState.Claim claim) {
    super(Set.of(new Need(claim.flag(), true)));
    this.claim = claim;
  }

  /** What each entry of the cut claims. Together they must be a ring of the watch's arcs. */
  static Map<CutEntry, HoldState.Claim> claims(Condition condition, Detection detection) {
    Term term = condition.terms().get(0);
    List<CutEntry> arcs = Rings.arcsOf(detection);
    if (arcs.size() != detection.cut().size()) {
      throw Objection.refuted("the cut has an interval that is no arc");
    }
    Map<CutEntry, HoldState.Claim> claims = new HashMap<>();
    for (CutEntry arc : arcs) {
      FlagName flag = Rings.flagOf(arc);
      if (!term.isAbout(flag)
          || !Rings.isArc(condition, Objects.requireNonNull(flag.key()))
          || !term.appliesTo(arc.processName())
          || term.isTwice() != arc.neverEnds()) {
        throw Objection.refuted(flag + " of " + arc.process() + " is no arc of the watch");
      }
      var id = new FlagId(flag.name(), flag.key());
      claims.put(arc, new HoldState.Claim(id, !arc.neverEnds(), arc.neverEnds(), arc));
    }
    List<String> keys = Rings.keysOf(detection);
    requireRing(keys.stream().map(KeyParts::split).toList());
    if (!Rings.bindingsOf(condition, keys.get(keys.size() - 1)).equals(detection.bindings())) {
      throw Objection.refuted("the bindings are not those of the ring's last arc");
    }
    return claims;
  }

  private static void requireRing(List<List<String>> arcs) {
    Set<String> passed = new HashSet<>();
    String reached = arcs.get(arcs.size() - 1).get(1);
    for (List<String> arc : arcs) {
      if (!arc.get(0).equals(reached) || !passed.add(reached)) {
        throw Objection.refuted("the arcs make no ring");
      }
      reached = arc.get(1);
    }
  }

  @Override
  void change(FlagId flag, boolean value, HistoryDecoder record) {
    rises += value && !record.hasValue() ? 1 : 0;
    if (flag.equals(claim.flag())) {
      number = holds() ? number : rises;
      super.change(flag, value, record);
    }
  }

  @Override
  long intervalNumber() {
    return number;
  }
}
