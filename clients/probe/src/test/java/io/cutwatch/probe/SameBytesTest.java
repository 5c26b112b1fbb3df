package io.cutwatch.probe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All probes must turn one random script, written as the test vectors are, into the same bytes. */
class SameBytesTest {
  private static final int CALLS = 4000;
  private static final int HOLDS = 4;
  private static final List<String> TEXTS =
      List.of(
          "a",
          "write",
          "0",
          "17",
          "017",
          "-1",
          "9".repeat(18),
          "9".repeat(19),
          Long.toString(Long.MIN_VALUE),
          "5%",
          "%2C",
          "%25",
          "a,b",
          "é",
          "e\u0301",
          "\u0327",
          "東京",
          "😀",
          "\ufffd",
          "row\udcc8",
          "row\udcc9",
          "x".repeat(1017),
          "x".repeat(1024),
          "x".repeat(1025),
          "é😀".repeat(300));

  @TempDir Path directory;
  private final Random random = new Random(48);
  private final FormatVectorsTest java = new FormatVectorsTest();
  private final List<String> calls = new ArrayList<>();
  private final List<String> expected = new ArrayList<>();
  private List<String> keys;
  private Path script;

  @BeforeEach
  void playInJava() throws IOException {
    keys = Stream.generate(this::newKey).limit(40).collect(Collectors.toCollection(ArrayList::new));
    keys.add(("y".repeat(1000) + ",").repeat(5));
    keys.add("z,".repeat(3000));
    play("b open demo direct 0000000000b2 1000000");
    call("open demo direct 0123456789ab 1000000");
    for (int hold = 0; hold < HOLDS; hold++) {
      call("hold lock[0] " + hold);
    }
    while (calls.size() < CALLS) {
      call(randomCall());
    }
    call("close");
    script = Files.write(directory.resolve("script"), bytesOf(String.join("\n", calls)));
  }

  @Test
  void python() throws IOException {
    assumeTrue(Application.isInstalled("python3"));
    assertPlaysAlike("cd python && python3 -m tests.test_vectors " + script);
  }

  @Test
  void go() throws IOException {
    Path player = directory.resolve("player");
    GoProbeTest.runGo("test -c -o " + player);
    assertPlaysAlike(player + " -script " + script);
  }

  @Test
  void node() throws IOException {
    assumeTrue(Application.isInstalled("node"));
    assertPlaysAlike("node node/test/scripted.js " + script);
  }

  private void assertPlaysAlike(String command) throws IOException {
    List<String> answers = PuppetTests.shell(command).lines().toList();
    assertThat(answers.size()).isEqualTo(calls.size());
    for (int i = 0; i < calls.size(); i++) {
      assertThat(answers.get(i)).as("call %d: %s", i, calls.get(i)).isEqualTo(expected.get(i));
    }
  }

  private String randomCall() {
    String key = "[" + anyOf(keys) + "] ";
    String note = random.nextInt(4) == 0 ? " " + anyOf(TEXTS) : "";
    String value = anyOf(List.of("null", "0", "7", "-1", Long.toString(Long.MAX_VALUE)));
    return switch (random.nextInt(11)) {
      case 0 -> "set " + anyOf(TEXTS) + " " + random.nextBoolean() + note;
      case 1, 2 -> "set lock" + key + random.nextBoolean() + note;
      case 3 -> "hold lock" + key + random.nextInt(HOLDS);
      case 4 -> "release " + random.nextInt(HOLDS) + note;
      case 5 -> "mark " + anyOf(TEXTS);
      case 6 -> "gauge " + anyOf(TEXTS) + " " + value + note;
      case 7 -> "gauge level" + key.replaceFirst(",", "|") + value + note;
      case 8 -> "wall " + (1_000_000 + 500 * calls.size() + random.nextInt(500));
      case 9 -> "accept " + newsOfPeer();
      default -> anyOf(List.of("stamp", "text-stamp", "accept", "accept ff", "accept-lost"));
    };
  }

  private String newsOfPeer() {
    play("b set busy " + random.nextBoolean());
    return play("b stamp");
  }

  private String newKey() {
    return Stream.generate(() -> anyOf(TEXTS))
        .limit(1L + random.nextInt(3))
        .collect(Collectors.joining(","));
  }

  private String anyOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void call(String operation) {
    calls.add("a " + operation);
    expected.add(play("a " + operation));
  }

  private String play(String line) {
    return java.play(line.split(" ", -1));
  }

  /** A lone surrogate stands for a byte that is not UTF-8. */
  private static byte[] bytesOf(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int character : text.codePoints().toArray()) {
      if (Character.getType(character) == Character.SURROGATE) {
        bytes.write(character);
      } else {
        bytes.writeBytes(Character.toString(character).getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }
}
