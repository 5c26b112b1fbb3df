package io.cutwatch.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.HttpNode;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}: its files, and the process that may be running it. */
final class LocalNode {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);

  private final Address address;
  private final Path dataDirectory;

  /** The log keeps what earlier processes wrote, even after their data is deleted. */
  private volatile long oldLogBytes;

  LocalNode(Address address, Path dataDirectory) {
    this.address = address;
    this.dataDirectory = dataDirectory;
    oldLogBytes = log().toFile().length();
  }

  Address address() {
    return address;
  }

  Path dataDirectory() {
    return dataDirectory;
  }

  Path log() {
    return Path.of(dataDirectory + ".log");
  }

  private Path pidFile() {
    return Path.of(dataDirectory + ".pid");
  }

  Process start(ProcessBuilder command) throws IOException {
    oldLogBytes = log().toFile().length();
    Process process =
        command.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log().toFile())).start();
    process.getOutputStream().close();
    Files.writeString(pidFile(), process.pid() + "\n");
    return process;
  }

  /** The recorded process, unless it has ended or its id has passed to some other program. */
  Optional<ProcessHandle> process() throws IOException {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
          .filter(
              process ->
                  List.of(process.info().arguments().orElse(new String[0]))
                      .contains(dataDirectory.toString()));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  boolean isReady(@Nullable SSLSocketFactory tls) {
    try {
      new HttpNode(address, tls).requireReady(ANSWER_TIMEOUT);
      return true;
    } catch (IOException | BadInputException | DebuggerException e) {
      return false;
    }
  }

  /** The last thing that it wrote, which is the cause if it has just exited. */
  String lastWords() throws IOException {
    try (var file = Files.newByteChannel(log())) {
      var text = new InputStreamReader(Channels.newInputStream(file.position(oldLogBytes)), UTF_8);
      return new BufferedReader(text)
          .lines()
          .filter(line -> line.startsWith("cutwatch:"))
          .reduce("", (a, b) -> b);
    }
  }
}
