package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.DurationConverter;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point: parses the command line, and turns every outcome into an exit status. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.setOut(
        new PrintStream(
            new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16),
            true,
            UTF_8));
    System.setErr(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
    // SLF4J warns whenever two threads happen to be its first users.
    System.setProperty("slf4j.internal.verbosity", "ERROR");
    Lifetime.begin();
    Lifetime.end(execute(arguments));
  }

  /** Runs one command on the standard streams, and returns its {@link ExitStatus}. */
  static int execute(String... arguments) {
    if (arguments.length > 0 && arguments[0].equals("help")) {
      return execute(
          Stream.concat(Stream.of(arguments).skip(1), Stream.of("--help")).toArray(String[]::new));
    }
    int status;
    try {
      status =
          Commands.parserFor(arguments)
              .registerConverter(Duration.class, new DurationConverter())
              .setExpandAtFiles(false)
              .setCaseInsensitiveEnumValuesAllowed(true)
              .setParameterExceptionHandler((e, ignored) -> badUsage(e))
              .setExecutionExceptionHandler((e, command, parsed) -> failure(e))
              .execute(arguments);
    } catch (RuntimeException | Error e) {
      status = failure(e);
    }
    if (System.out.checkError()) {
      Terminal.tell("standard output could not be written to the end");
      return ExitStatus.FAILED;
    }
    return status;
  }

  private static int badUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    Terminal.tell(String.valueOf(e.getMessage()).replaceFirst("^Error: ", ""));
    UnmatchedArgumentException.printSuggestions(e, System.err);
    System.err.println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return ExitStatus.BAD_INPUT;
  }

  /** Says what went wrong. Only what nobody foresaw gets a stack trace. */
  static int failure(Throwable e) {
    if (e instanceof BadInputException) {
      Terminal.tell(String.valueOf(e.getMessage()));
      return ExitStatus.BAD_INPUT;
    }
    if (e instanceof DebuggerException) {
      Terminal.tell(String.valueOf(e.getMessage()));
    } else if (e instanceof IOException || e instanceof UncheckedIOException) {
      Terminal.tell(e.toString());
    } else if (e instanceof OutOfMemoryError) {
      Terminal.tell(e + "; CUTWATCH_JAVA_OPTS=-Xmx... sets the heap's size");
    } else {
      Terminal.tell("internal error");
      e.printStackTrace(System.err);
    }
    return ExitStatus.FAILED;
  }
}
