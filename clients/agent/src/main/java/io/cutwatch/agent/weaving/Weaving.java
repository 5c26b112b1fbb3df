package io.cutwatch.agent.weaving;

import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.matcher.ElementMatchers;
import net.bytebuddy.pool.TypePool;
import org.jspecify.annotations.Nullable;

/** Reads and changes classes as one class loader sees them, and loads none. */
public final class Weaving {
  private static final ByteBuddy BYTE_BUDDY =
      new ByteBuddy()
          .with(TypeValidation.DISABLED)
          .with(Implementation.Context.Disabled.Factory.INSTANCE)
          .ignore(ElementMatchers.none());

  private final ClassFileLocator files;
  private final TypePool types;

  public Weaving(@Nullable ClassLoader loader) {
    this(ClassFileLocator.ForClassLoader.of(loader));
  }

  /** For a class that is being loaded from these bytes. */
  public Weaving(@Nullable ClassLoader loader, String name, byte[] bytes) {
    this(
        new ClassFileLocator.Compound(
            ClassFileLocator.Simple.of(name, bytes), ClassFileLocator.ForClassLoader.of(loader)));
  }

  private Weaving(ClassFileLocator files) {
    this.files = files;
    types = TypePool.Default.WithLazyResolution.of(files);
  }

  /** Null if the loader has no such class. */
  public @Nullable TypeDescription type(String name) {
    TypePool.Resolution found = types.describe(name);
    return found.isResolved() ? found.resolve() : null;
  }

  public ClassFileLocator files() {
    return files;
  }

  public byte[] weave(String name, List<AsmVisitorWrapper> changes) {
    return BYTE_BUDDY
        .decorate(types.describe(name).resolve(), files)
        .visit(new AsmVisitorWrapper.Compound(changes))
        .make(types)
        .getBytes();
  }

  /** Shows the transformers those classes with such names that are already loaded. */
  public static void reweave(Instrumentation jvm, Predicate<String> names) {
    try {
      jvm.retransformClasses(
          Arrays.stream(jvm.getAllLoadedClasses())
              .filter(type -> names.test(type.getName()))
              .toArray(Class<?>[]::new));
    } catch (UnmodifiableClassException e) {
      throw new IllegalArgumentException("this JVM does not let the agent change a class", e);
    }
  }

  /** Lets the agent reach the private members of a package. */
  public static void open(Instrumentation jvm, Module module, String packageName) {
    Map<String, Set<Module>> opens = Map.of(packageName, Set.of(Weaving.class.getModule()));
    jvm.redefineModule(module, Set.of(), Map.of(), opens, Set.of(), Map.of());
  }
}
