package io.cutwatch.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesTest {
  @Test
  void suggestsOnlyANameThatIsClose() {
    List<String> flags = List.of("handoff", "leader", "lease", "x");
    assertThat(NearestName.of("laeder", flags)).isEqualTo("leader");
    assertThat(NearestName.of("HANDOFF", flags)).isEqualTo("handoff");
    assertThat(NearestName.of("waiting", flags)).isNull();
    assertThat(NearestName.of("y", flags)).isNull();
    assertThat(NearestName.of("handoff", flags)).isNull();
  }

  @Test
  void theSuggestionDoesNotDependOnOrder() {
    assertThat(NearestName.of("lock", List.of("locks", "lack")))
        .isEqualTo(NearestName.of("lock", List.of("lack", "locks")));
  }

  @Test
  void aFlagAloneIsSpelledAsInAWatch() {
    assertThat(FlagName.parse("leader[017]")).isEqualTo(new FlagName("leader", "017"));
    assertThat(FlagName.parse("\"a[b]\"[\"]\"]")).isEqualTo(new FlagName("a[b]", "]"));
    assertThat(FlagName.parse("is up")).isEqualTo(FlagName.parse("\"is up\""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a[", "a[]", "a[1", "a]", "[1]", "a[1][2]", "\"a", "\"a\"b"})
  void refusesAMalformedFlag(String text) {
    assertThatThrownBy(() -> FlagName.parse(text)).isInstanceOf(BadInputException.class);
  }

  @Test
  void theEndsOfAGlobDoNotOverlap() {
    Glob glob = new Glob(List.of("ab", "", "ba"));
    assertThat(glob.matches("abba")).isTrue();
    assertThat(glob.matches("aba")).isFalse();
  }
}
