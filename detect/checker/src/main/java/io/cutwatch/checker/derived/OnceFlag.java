package io.cutwatch.checker.derived;

import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * It rises with the first rise of a flag, or of a {@link LocalTest}, in a history, and nothing
 * lowers it.
 */
public record OnceFlag(String source) implements DerivedFlag {
  static final char KIND = 'O';
  private static final String PREFIX = MARK + KIND;

  public static boolean isNamed(String flag) {
    return flag.startsWith(PREFIX);
  }

  @Override
  public String name() {
    return PREFIX + source;
  }

  @Override
  public List<String> sources() {
    return List.of(source);
  }

  @Override
  public Term term(boolean negated, @Nullable String key, Name process) {
    DerivedFlag test = DerivedFlag.named(source);
    if (test != null) {
      return test.term(negated, key, process).withOnce(true);
    }
    return new Term(negated, source, key == null ? null : new Name(key), process).withOnce(true);
  }
}
