package io.cutwatch.agent;

import io.cutwatch.agent.rules.Rules;
import io.cutwatch.agent.rules.RulesFile;
import io.cutwatch.model.BadInputException;
import java.nio.file.Path;

/** {@code java -jar cutwatch-agent.jar FILE} lists the file's rules, or names its first mistake. */
public final class CheckRules {
  static final int BAD_INPUT = 2;

  private CheckRules() {}

  public static void main(String[] arguments) {
    try {
      if (arguments.length != 1) {
        throw new BadInputException("usage: java -jar cutwatch-agent.jar RULES_FILE");
      }
      Rules rules = RulesFile.read(Path.of(arguments[0]));
      rules.rules().forEach(System.out::println);
      System.out.println("ports: " + rules.ports());
    } catch (BadInputException e) {
      System.err.println(e.getMessage());
      System.exit(BAD_INPUT);
    }
  }
}
