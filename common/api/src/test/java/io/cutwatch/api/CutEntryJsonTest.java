package io.cutwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CutEntryJsonTest {
  private static final String OF_0_3_0 =
      """
      {"process":"a","history":"fad643adf615","interval":3,"from":253,"until":254,\
      "clock":{"a":253},"clock_is_bound":false,"open":false,"exited":false,"unstamped":0}""";

  @Test
  void whatAnEarlierReleaseShowedIsShownUnchanged() throws IOException {
    assertThat(readAndWritten(OF_0_3_0)).isEqualTo(OF_0_3_0);
  }

  @Test
  void aNumberThatIsABoundIsMarked() throws IOException {
    String bound = OF_0_3_0.replace(",\"from\"", ",\"interval_is_bound\":true,\"from\"");
    assertThat(readAndWritten(bound)).isEqualTo(bound);
  }

  private static String readAndWritten(String entry) throws IOException {
    return Json.MAPPER.writeValueAsString(Json.MAPPER.readValue(entry, CutEntry.class));
  }
}
