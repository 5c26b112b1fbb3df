package io.cutwatch.checker.match.pattern;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.watch.KeyParts;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Values for some of a pattern's variables. Those given since a {@link #mark} can be undone. */
public final class Binding {
  private final Pattern pattern;
  private final Constraints constraints;
  private final @Nullable String[] texts;
  private final @Nullable Timeline[] processes;

  /** What was bound, in order: a variable for its text, or its complement for its process. */
  private final int[] trail;

  private int trailSize;

  public Binding(Pattern pattern) {
    this.pattern = pattern;
    constraints = pattern.constraints();
    int variables = pattern.variables().size();
    texts = new String[variables];
    processes = new Timeline[variables];
    trail = new int[2 * variables];
  }

  public int mark() {
    return trailSize;
  }

  public void undo(int mark) {
    while (trailSize > mark) {
      int entry = trail[--trailSize];
      if (entry >= 0) {
        texts[entry] = null;
      } else {
        processes[~entry] = null;
      }
    }
  }

  /** Makes the atom be about this process and key. False if it cannot be; then undo. */
  public boolean bind(Atom atom, Timeline process, String key) {
    boolean processFits =
        atom.processVariable() == NO_VARIABLE
            ? atom.process() == process
            : pattern.isLoose(atom)
                ? pattern.admits(atom, process)
                : bindProcess(atom.processVariable(), process);
    return processFits
        && (atom.keyVariable() == NO_VARIABLE
            ? atom.key().equals(key)
            : bindText(atom.keyVariable(), key));
  }

  public boolean bindText(int variable, String text) {
    if (variable < NO_VARIABLE) {
      return bindParts(pattern.partsOf(variable), KeyParts.split(text));
    }
    if (texts[variable] != null) {
      return text.equals(texts[variable]);
    }
    for (long others = constraints.different(variable); others != 0; others &= others - 1) {
      if (text.equals(texts[Long.numberOfTrailingZeros(others)])) {
        return false;
      }
    }
    if (!constraints.admits(variable, text) || !constraints.isInOrder(variable, text, texts)) {
      return false;
    }
    texts[variable] = text;
    trail[trailSize++] = variable;
    return true;
  }

  private boolean bindParts(KeyShape shape, List<String> parts) {
    boolean fits = parts.size() == shape.size();
    for (int place = 0; fits && place < shape.size(); place++) {
      int variable = shape.variableAt(place);
      fits =
          variable == NO_VARIABLE
              ? shape.constantAt(place).text().equals(parts.get(place))
              : bindText(variable, parts.get(place));
    }
    return fits;
  }

  public boolean bindProcess(int variable, Timeline process) {
    if (processes[variable] != null) {
      return processes[variable] == process;
    }
    Proxies proxies = pattern.proxies();
    boolean isProxy = proxies.isProxy(variable);
    for (int other = 0; !isProxy && other < processes.length; other++) {
      if (processes[other] == process && !proxies.isProxy(other)) {
        return false;
      }
    }
    processes[variable] = process;
    trail[trailSize++] = ~variable;
    return bindText(variable, process.process()) && (!isProxy || bindName(variable, process));
  }

  private boolean bindName(int proxy, Timeline process) {
    String name = pattern.proxies().nameOf(proxy);
    return name == null
        ? bindText(pattern.proxies().namerOf(proxy), process.process())
        : name.equals(process.process());
  }

  /** The name that a process variable's process must have, if that is known. */
  public @Nullable String nameOf(int variable) {
    int namer = pattern.proxies().namerOf(variable);
    return namer == NO_VARIABLE ? pattern.proxies().nameOf(variable) : texts[namer];
  }

  /** Gives a value to each of the role's variables. False if they do not fit; then undo. */
  public boolean bind(Symmetry.Role role, Timeline process, Supplier<String> key) {
    return (role.process() == NO_VARIABLE || bindProcess(role.process(), process))
        && (role.key() == NO_VARIABLE || bindText(role.key(), key.get()));
  }

  public boolean isFree(Symmetry.Role role) {
    return (role.process() == NO_VARIABLE || texts[role.process()] == null)
        && (role.key() == NO_VARIABLE || texts[role.key()] == null);
  }

  public @Nullable String text(int variable) {
    return variable < NO_VARIABLE ? joined(pattern.partsOf(variable)) : texts[variable];
  }

  private @Nullable String joined(KeyShape shape) {
    var key = new StringJoiner(",");
    for (int place = 0; place < shape.size(); place++) {
      int variable = shape.variableAt(place);
      String part = variable == NO_VARIABLE ? shape.constantAt(place).text() : texts[variable];
      if (part == null) {
        return null;
      }
      key.add(part);
    }
    return key.toString();
  }

  public @Nullable Timeline process(int variable) {
    return processes[variable];
  }

  public @Nullable String keyOf(Atom atom) {
    return atom.keyVariable() == NO_VARIABLE ? atom.key() : text(atom.keyVariable());
  }

  public @Nullable Timeline processOf(Atom atom) {
    int variable = atom.processVariable();
    return variable == NO_VARIABLE ? atom.process() : processes[variable];
  }

  /** For a loose atom whose key is bound. */
  Quota quota(Atom atom) {
    return new Quota(pattern.termOf(atom).process(), value(atom));
  }

  FlagValue value(Atom atom) {
    return new FlagValue(atom.negated(), atom.flag(), atom.flagName(), requireNonNull(keyOf(atom)));
  }

  public boolean covers(Atom atom) {
    return processOf(atom) != null && keyOf(atom) != null;
  }

  public Literal ground(Atom atom) {
    return new Literal(
        Objects.requireNonNull(processOf(atom)),
        atom.negated(),
        atom.flag(),
        atom.flagName(),
        Objects.requireNonNull(keyOf(atom)));
  }
}
