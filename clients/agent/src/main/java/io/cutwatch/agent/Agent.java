package io.cutwatch.agent;

import io.cutwatch.agent.flags.ChangeListener;
import io.cutwatch.agent.flags.RuleWeaver;
import io.cutwatch.agent.rules.Rules;
import io.cutwatch.agent.rules.RulesFile;
import io.cutwatch.agent.tcp.SocketWeaver;
import io.cutwatch.agent.weaving.Console;
import io.cutwatch.model.BadInputException;
import io.cutwatch.probe.Probe;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens the process's probe, and has the rules and the sockets report to it. */
final class Agent {
  private Agent() {}

  /** A bad file or setting ends the JVM, before the program has begun. */
  static void start(@Nullable String rulesFile, Instrumentation jvm) {
    try {
      if (rulesFile == null || rulesFile.isEmpty()) {
        throw new BadInputException("name the rules, as in -javaagent:cutwatch-agent.jar=FILE");
      }
      Rules rules = RulesFile.read(Path.of(rulesFile));
      Probe probe = Probe.open(ProcessName.ofThisJvm());
      ChangeListener listener =
          rules.ports().isEmpty() ? ChangeListener.NONE : SocketWeaver.install(jvm, rules, probe);
      RuleWeaver.install(jvm, rules.rules(), probe, listener);
    } catch (BadInputException | IllegalArgumentException | UncheckedIOException e) {
      Console.warn(String.valueOf(e.getMessage()));
      System.exit(CheckRules.BAD_INPUT);
    }
  }
}
