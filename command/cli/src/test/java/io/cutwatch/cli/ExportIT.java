package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.wire.Address;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run that is kept in a file, and looked at later. */
@Timeout(240)
@Tag("slow")
class ExportIT {
  @TempDir Path directory;
  private final Address port = FreePorts.forNodes(1).get(0);
  private Path watches;
  private Path file;

  @BeforeEach
  void writeWatches() throws Exception {
    file = directory.resolve("night.cutwatch");
    watches =
        Files.writeString(
            directory.resolve("watches.yaml"),
            "split: leader@b AND leader@c\ncalm: leader@a AND leader@b\n");
  }

  @Test
  void anOpenedRunHasTheSameReportAndAnswersNewQuestions() throws Exception {
    JsonNode report = runAndExport();
    String run = report.get("run").asText();
    byte[] before = Files.readAllBytes(file);
    Path again = directory.resolve("again.cutwatch");

    try (Running open = open(file)) {
      assertThat(ask("report", run, "--json").expect(1).json()).isEqualTo(report);
      assertThat(ask("explain", run, 1).out()).contains("term 2");
      assertThat(ask("explain", run, "--watch", "calm").out()).contains("near miss");
      ask("verify", run).expect(0);
      ask("watch", "add", run, "later", "leader@a AND leader@c").expect(0);
      assertThat(ask("report", run, "--wait=2m", "--json").json().findValuesAsText("verdict"))
          .containsExactly("detected", "never-held", "detected");
      assertThat(ask("start", "other", "--watches", watches).expect(2).err())
          .contains("needs a cluster");
      ask("export", run, again).expect(0);
      open.process.destroy();
      open.outcome().expect(0);
    }
    assertThat(file).hasBinaryContent(before);
    try (Running unused = open(again)) {
      assertThat(ask("report", run, "--json").json().get("watches")).hasSize(3);
    }
  }

  @ParameterizedTest
  @CsvSource({"leader@a AND leader@b, 7, 5", "leader@nobody, 0, 2"})
  void anOpenedRunHasTheErrorsAndTheStatusOfTheOriginal(String condition, int exit, int status)
      throws Exception {
    Files.writeString(watches, "calm: leader@a AND leader@b\nother: " + condition);
    Stream<Object> run =
        Stream.of(
            "run",
            "--watches",
            watches,
            "--json",
            "--export",
            file,
            "--",
            "sh",
            "-c",
            "\"$@\"; exit " + exit,
            "sh");
    JsonNode report;
    try (Running original =
        Running.cutwatch(directory, Stream.concat(run, TwoLeaders.command().stream()).toArray())) {
      report = original.outcome().expect(status).json();
    }
    String name = report.get("run").asText();
    Path junit = directory.resolve("junit.xml");

    try (Running unused = open(file)) {
      assertThat(ask("report", name, "--json").expect(status).json()).isEqualTo(report);
      assertThat(ask("report", name, "--junit", junit).expect(status).out()).contains("ERROR: ");
      assertThat(junit).content().contains("<error");
      assertThat(ask("report", name, "--follow").expect(status).out()).contains("ERROR: ");
    }
  }

  @Test
  void anOpenedRunIgnoresTheUsersProjectAndSaysThatItTakesNoCredential() throws Exception {
    String run = runAndExport().get("run").asText();
    Path credential = directory.resolve("cluster.p12");
    Outcome.of("credential", credential).expect(0);

    try (Running unused = open(file)) {
      assertThat(ask("runs", "--project", "pay").out()).contains(run);
      ask("verify", run, "--project", "pay").expect(0);
      assertThat(ask("runs", "--credential", credential).expect(2).err())
          .contains("takes no credential");
    }
  }

  @Test
  void aPrivateFileStaysPrivateWhenItIsReplaced() throws Exception {
    var ownerOnly = PosixFilePermissions.fromString("rw-------");
    Files.createFile(file, PosixFilePermissions.asFileAttribute(ownerOnly));

    runAndExport();

    assertThat(file).isNotEmptyFile();
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(ownerOnly);
  }

  @Test
  void aDamagedFileIsRefusedWithTheCause() throws Exception {
    runAndExport();
    byte[] whole = Files.readAllBytes(file);
    int header = "cutwatch export 1\n".length() + 10;
    assertThat(unpacked(whole)).isNotEmpty();

    assertRefused(new byte[0], "it is not from `cutwatch export`");
    assertRefused("cutwatch export 2\n".getBytes(UTF_8), "a later Cutwatch");
    for (int at = whole.length - 1; at >= header; at -= 37) {
      assertRefused(Arrays.copyOf(whole, at), "cut short");
      assertRefused(withContentChanged(whole, at), "damaged");
    }
  }

  /** Flips the first bit from this byte on that changes what the file holds. */
  private static byte[] withContentChanged(byte[] whole, int from) {
    for (int bit = from * Byte.SIZE; ; bit++) {
      byte[] changed = whole.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      if (!Arrays.equals(unpacked(changed), unpacked(whole))) {
        return changed;
      }
    }
  }

  /** Some bits are padding, or choose between equal earlier texts. Empty if it is damaged. */
  private static byte[] unpacked(byte[] export) {
    int start = "cutwatch export 1\n".length();
    try (var in = new GZIPInputStream(new ByteArrayInputStream(export, start, export.length))) {
      return in.readAllBytes();
    } catch (IOException e) {
      return new byte[0];
    }
  }

  @Test
  void aRunServesItsPageReadOnlyAndIsExportedOnlyOnceFinished() throws Exception {
    Files.writeString(file, "last night's");
    try (Running run = run("linger", "--serve", port.port())) {
      run.awaitOutput("split");
      String name = ask("runs", "--json").json().findValue("name").asText();
      try (var page = URI.create("http://" + port + "/").toURL().openStream()) {
        assertThat(page).asString(UTF_8).contains("main.js");
      }
      assertThat(ask("explain", name, 1).out()).contains("term 2");
      ask("delete", name).expect(2);
      assertThat(ask("export", name, file).expect(2).err()).contains("must be finished first");
      assertThat(file).hasContent("last night's");
      assertThat(directory).isDirectoryNotContaining("glob:**/.export*");
      run.process.destroy();
      run.outcome().expect(1);
    }
  }

  private JsonNode runAndExport() throws Exception {
    try (Running run = run("", "--json", "--export", file)) {
      return run.outcome().expect(1).json();
    }
  }

  private Running run(String mode, Object... options) throws Exception {
    var program = mode.isEmpty() ? TwoLeaders.command() : TwoLeaders.command(mode);
    return Running.cutwatch(
        directory,
        Stream.of(
                new Object[] {"run", "--watches", watches},
                options,
                new Object[] {"--"},
                program.toArray())
            .flatMap(Arrays::stream)
            .toArray());
  }

  private Running open(Path export) throws Exception {
    Running open = Running.cutwatch(directory, "open", export, "--port", port.port());
    open.awaitOutput("http://" + port + "/");
    return open;
  }

  private Outcome ask(Object... words) {
    return Outcome.of(Stream.concat(Stream.of(words), Stream.of("--cluster", port)).toArray());
  }

  private void assertRefused(byte[] bytes, String cause) throws Exception {
    Files.write(file, bytes);
    assertThat(Outcome.of("open", file).expect(2).err()).contains(file.toString(), cause);
  }
}
