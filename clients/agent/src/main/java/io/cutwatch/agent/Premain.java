package io.cutwatch.agent;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's way into the agent. It loads the rest in a class loader of its own, so that what is
 * opened to the agent is not opened to the program.
 */
public final class Premain {
  private Premain() {}

  public static void premain(@Nullable String rulesFile, Instrumentation jvm)
      throws IOException, ReflectiveOperationException {
    if (System.getenv().getOrDefault("CUTWATCH_RUN", "").isEmpty()) {
      return;
    }
    if (Premain.class.getClassLoader() != ClassLoader.getSystemClassLoader()) {
      defineHooks(jvm);
      Agent.start(rulesFile, jvm);
      return;
    }
    URL jar = Premain.class.getProtectionDomain().getCodeSource().getLocation();
    new URLClassLoader("cutwatch-agent", new URL[] {jar}, ClassLoader.getPlatformClassLoader())
        .loadClass(Premain.class.getName())
        .getMethod("premain", String.class, Instrumentation.class)
        .invoke(null, rulesFile, jvm);
  }

  /** The build has moved these classes to java.lang, which all woven code can see. */
  private static void defineHooks(Instrumentation jvm) throws IOException, IllegalAccessException {
    Map<String, Set<Module>> opens = Map.of("java.lang", Set.of(Premain.class.getModule()));
    jvm.redefineModule(Object.class.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
    var javaLang = MethodHandles.privateLookupIn(Object.class, MethodHandles.lookup());
    for (String hook : List.of("RuleHook", "SocketHook")) {
      try (InputStream in =
          Premain.class.getResourceAsStream("/java/lang/Cutwatch" + hook + ".class")) {
        javaLang.defineClass(in.readAllBytes());
      } catch (LinkageError definedBefore) {
        System.err.println("cutwatch-agent: a JVM can have the agent only once");
        System.exit(CheckRules.BAD_INPUT);
      }
    }
  }
}
