package io.cutwatch.verify;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows one hold through a history: the one that an entry of a cut says began at its position.
 */
final class HoldState extends PartState {
  /**
   * A detection does not say which term an entry is for, so it may have either of two numbers.
   *
   * @param overAllKeys its number may count the holds of the flag's other keys too
   * @param byKey it may count only those of its own key
   */
  record Claim(FlagId flag, boolean overAllKeys, boolean byKey, CutEntry entry) {
    Claim or(Claim other) {
      return new Claim(flag, overAllKeys || other.overAllKeys, byKey || other.byKey, entry);
    }
  }

  private record Hold(FlagId flag, long numberInHistory) {}

  private final Claim claim;
  private final Set<FlagId> raised = new HashSet<>();

  /** The open holds that have been stated again in this gap, by their numbers. */
  private final TreeMap<Long, Hold> statedAgain = new TreeMap<>();

  private boolean inGap;
  private long begun;
  private long begunOfKey;
  private @Nullable Hold followed;
  private long number;

  HoldState(Claim claim) {
    super(Set.of());
    this.claim = claim;
  }

  /**
   * What each entry of the cut that is a hold claims. Together they must be what the watch counts.
   */
  static Map<CutEntry, Claim> claims(Condition condition, Detection detection) {
    if (condition.hasCycle()) {
      return ArcState.claims(condition, detection);
    }
    List<CutEntry> holds = detection.cut().stream().filter(entry -> entry.hold() != null).toList();
    Map<CutEntry, Claim> claims = new HashMap<>();
    int wanted = 0;
    for (Term term : condition.terms().stream().filter(Term::countsHolds).distinct().toList()) {
      int count = ((AtLeast) term.process()).count();
      Set<List<?>> found = new HashSet<>();
      for (CutEntry entry : holds) {
        FlagId flag = flagOf(entry);
        boolean overAllKeys = term.key() instanceof Glob;
        if (term.appliesTo(entry.processName())
            && !entry.inRing()
            && term.isTwice() == entry.neverEnds()
            && term.flag().equals(flag.name())
            && (overAllKeys
                ? flag.key() != null
                : Objects.equals(flag.key(), Parts.keyOf(term, detection)))) {
          claims.merge(entry, new Claim(flag, overAllKeys, !overAllKeys, entry), Claim::or);
          found.add(List.of(entry.history(), entry.interval(), entry.from()));
        }
      }
      if (found.size() < count) {
        throw Objection.refuted("the cut has too few holds for " + term);
      }
      wanted += count;
    }
    if (holds.size() > wanted || !claims.keySet().containsAll(holds)) {
      throw Objection.refuted("the cut has a hold that the watch does not count");
    }
    return claims;
  }

  private static FlagId flagOf(CutEntry entry) {
    String spelled = Objects.requireNonNull(entry.hold()).flag();
    if (spelled.endsWith("[*]")) {
      throw Objection.unproven("the key of a hold was in history that was trimmed");
    }
    FlagName name = FlagName.parse(spelled);
    return new FlagId(name.name(), name.key());
  }

  @Override
  void change(FlagId flag, boolean value, HistoryDecoder record) {
    if (!value) {
      raised.remove(flag);
      followed = flag.equals(claim.flag) ? null : followed;
    } else if (record.hasValue() && record.value() <= 0) {
      var ended = new Hold(flag, -record.value());
      statedAgain.values().remove(ended);
      followed = ended.equals(followed) ? null : followed;
    } else if (record.hasValue() || raised.add(flag)) {
      begin(new Hold(flag, record.hasValue() ? record.value() : 0), record.position());
    }
  }

  private void begin(Hold hold, long position) {
    begun++;
    if (!hold.flag.equals(claim.flag)) {
      return;
    }
    begunOfKey++;
    long counted = claim.byKey && begunOfKey == claim.entry.interval() ? begunOfKey : begun;
    if (inGap) {
      statedAgain.put(counted, hold);
    } else if (position == startedAt()) {
      followed = hold;
      number = counted;
    }
  }

  @Override
  void forget(boolean allAreFalse, long position) {
    raised.clear();
    statedAgain.clear();
    followed = null;
    inGap = !allAreFalse;
  }

  /** After a trim the numbers are too low, and the latest has to do. */
  @Override
  void resume(boolean keysMissing, long position) {
    inGap = false;
    if (position == startedAt() && !statedAgain.isEmpty()) {
      followed =
          statedAgain.getOrDefault(claim.entry.interval(), statedAgain.lastEntry().getValue());
    }
  }

  @Override
  boolean holds() {
    return followed != null;
  }

  @Override
  long intervalNumber() {
    return number;
  }

  @Override
  long startedAt() {
    return claim.entry.from();
  }
}
