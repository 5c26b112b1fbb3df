package io.cutwatch.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ArchiveIT {
  private static final String VERSION = System.getProperty("cutwatch.version");

  @TempDir static Path directory;
  private static Path home;

  @BeforeAll
  static void unpack() throws Exception {
    outputOf("tar", "-xzf", System.getProperty("cutwatch.archive"), "-C", directory.toString());
    home = directory.resolve("cutwatch-" + VERSION);
  }

  @Test
  void itsCommandIsWhereItsReadmeSays() throws Exception {
    assertThat(home.resolve("README.md")).content().contains("./cutwatch ");
    assertThat(outputOf("sh", "-c", "cd \"$0\" && ./cutwatch --version", home.toString()))
        .startsWith("cutwatch " + VERSION);
  }

  @Test
  void itsCommandNamesTheVersionAndTheCommitOfItsSources() throws Exception {
    String commit = outputOf("sh", "../cli/src/assembly/print-commit").replace("-dirty", "");
    assertThat(outputOf(home.resolve("bin/cutwatch").toString(), "--version"))
        .startsWith("cutwatch " + VERSION + " (commit " + commit);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"probe", "curator", "grpc", "http", "junit", "kafka", "locks", "opentelemetry"})
  void hasTheJavaProbeAndEachAdapter(String name) throws IOException {
    Path file = home.resolve("clients/java/cutwatch-" + name + "-" + VERSION + ".jar");
    try (var jar = new JarFile(file.toFile())) {
      assertThat(jar.stream().map(JarEntry::getName))
          .anyMatch(entry -> entry.matches("io/cutwatch/" + name + "/.*\\.class"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"probe", "curator", "grpc", "http", "junit", "kafka", "locks", "opentelemetry"})
  void itsRepositoryHasEachClientWithSourcesAndJavadoc(String name) throws IOException {
    assertThat(inRepository(name, ".pom")).content().contains("cutwatch-parent");
    assertThat(inRepository("parent", ".pom")).hasSameBinaryContentAs(Path.of("../../pom.xml"));
    Map<String, String> contents =
        Map.of(".jar", "class", "-sources.jar", "java", "-javadoc.jar", "html");
    for (var kind : contents.entrySet()) {
      try (var jar = new JarFile(inRepository(name, kind.getKey()).toFile())) {
        assertThat(jar.stream().map(JarEntry::getName))
            .anyMatch(entry -> entry.matches("io/cutwatch/" + name + "/.*\\." + kind.getValue()));
      }
    }
  }

  private static Path inRepository(String name, String ending) {
    String artifact = "cutwatch-" + name;
    return home.resolve(
        Path.of("clients/maven/io/cutwatch", artifact, VERSION, artifact + "-" + VERSION + ending));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "python/pyproject.toml",
        "python/cutwatch/__init__.py",
        "go/go.mod",
        "go/cutwatchhttp/handler.go",
        "go/internal/nfc/unicode13.txt"
      })
  void hasTheSourcesOfThePythonAndGoClients(String file) {
    assertThat(home.resolve("clients").resolve(file))
        .hasSameBinaryContentAs(Path.of("../../clients", file));
  }

  @Test
  void hasNoDeadLink() throws IOException {
    assertThat(Links.deadIn(home)).isEmpty();
  }

  private static String outputOf(String... command) throws Exception {
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.strip();
  }
}
