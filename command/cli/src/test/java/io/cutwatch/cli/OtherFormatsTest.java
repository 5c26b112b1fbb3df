package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OtherFormatsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          OTLP   | {~  "resourceSpans": [~{"scopeSpans": []}]~}
          Jaeger | {"data": [{"traceID": "1f", "spans": []}]}
          Zipkin | [{"traceId": "1f", "id": "2"}]
          Jepsen | {:index 0, :type :invoke, :process 0, :f :read}~{:index 1, :type :ok}
          Jepsen | [{"process": 0, "type": "invoke", "f": "read"}]
          Jepsen | 0 :invoke :read nil
          """)
  void anotherToolsFileIsRefusedByTheNameOfItsFormat(String format, String text)
      throws IOException {
    Path flags = Files.writeString(directory.resolve("flags.yaml"), "up: {raise: u, lower: d}");

    assertThat(refusalOf(text)).contains("input:1: this looks like", format);
    assertThat(refusalOf(text, "--flags", flags)).contains(format).doesNotContain("--regex");
  }

  @Test
  void aTraceWithSuchFieldsKeepsItsOwnError() throws IOException {
    assertThat(refusalOf("{\"type\":\"invoke\",\"p\":\"a\",\"op\":\"end\"}~{"))
        .contains("input:2: broken line");
  }

  private String refusalOf(String text, Object... options) throws IOException {
    Path input = Files.writeString(directory.resolve("input"), text.replace('~', '\n'));
    Path watches = Files.writeString(directory.resolve("watches.yaml"), "w: up@a");
    Stream<Object> usual = Stream.of("check", input, "--watches", watches);
    return Outcome.of(Stream.concat(usual, Stream.of(options)).toArray()).expect(2).err();
  }
}
