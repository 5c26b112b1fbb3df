package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.match.families.FamilySearch;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds an atom to each key of its family, and its holder, that may overlap the newcomer. */
final class FamilyChoice implements Choice {
  private final Binding binding;
  private final Atom atom;
  private final boolean isLoose;
  private final FamilySearch search;
  private @Nullable String last;

  FamilyChoice(Join.Context context, Binding binding, Atom atom) {
    this.binding = binding;
    this.atom = atom;
    isLoose = context.pattern().isLoose(atom);
    search =
        Objects.requireNonNull(context.families().search(atom, binding), "an unforeseen lookup");
  }

  @Override
  public Step next() {
    if (search.isFinished()) {
      return Step.FINISHED;
    }
    String key = search.step() ? search.key() : null;
    // For a loose atom, each holder of one key gives the same instance.
    if (key == null || (isLoose && key.equals(last)) || !binding.bind(atom, search.holder(), key)) {
      return Step.BUSY;
    }
    last = key;
    return Step.CHOSEN;
  }
}
