package io.cutwatch.checker.derived;

import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a term within {@code ONCE (...)}. Unless that has ONCE itself, this is a copy of its
 * flag, whose intervals nothing outside the group rules out.
 */
public record GroupFlag(boolean negated, boolean once, String source) implements DerivedFlag {
  static final char KIND = 'G';
  private static final String PREFIX = MARK + KIND;

  static GroupFlag parse(String rest) {
    return new GroupFlag(rest.charAt(0) == '-', rest.charAt(1) == OnceFlag.KIND, rest.substring(2));
  }

  public static boolean isNamed(String flag) {
    return flag.startsWith(PREFIX);
  }

  @Override
  public String name() {
    return PREFIX + (negated ? '-' : '+') + (once ? OnceFlag.KIND : ' ') + source;
  }

  @Override
  public List<String> sources() {
    return List.of(source);
  }

  @Override
  public Term term(boolean isNegated, @Nullable String key, Name process) {
    return new Term(negated, source, key == null ? null : new Name(key), process).withOnce(once);
  }
}
