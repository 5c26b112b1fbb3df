package io.cutwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConcernTest {
  private static final Status.Host SHIPPING = new Status.Host("app", null, true, 0, null, null);

  private static Status.Node node(String address, boolean up, String... problems) {
    return new Status.Node(
        address, null, up, false, up, false, 0, 0, 0, null, 0, 0, List.of(), List.of(problems));
  }

  private static Status status(Status.Host host, Status.Node... nodes) {
    var placement = new Status.Placement(Map.of(), List.of(), List.of(), null, List.of());
    return new Status(List.of(nodes), List.of(host), List.of(), placement);
  }

  private static List<String> said(Status status) {
    return status.concerns().stream().map(each -> each.level() + ": " + each.title()).toList();
  }

  @Test
  void aHealthyClusterHasNoConcern() {
    assertThat(said(status(SHIPPING, node("a", true)))).isEmpty();
  }

  @Test
  void aTroubledNodeIsOnlyAWarningWhileAMajorityIsWell() {
    assertThat(said(status(SHIPPING, node("a", true), node("b", true), node("c", false))))
        .containsExactly("WARN: c down");
    assertThat(said(status(SHIPPING, node("a", true), node("b", true, "full"), node("c", false))))
        .containsExactly("LATE: b: full", "WARN: c down");
    assertThat(said(status(SHIPPING, node("a", true), node("b", false), node("c", false))))
        .containsExactly("BAD: b, c down");
  }

  @Test
  void aProblemOfTheOnlyNodeMayHideAMatch() {
    assertThat(said(status(SHIPPING, node("a", true, "cannot write its log"))))
        .containsExactly("LATE: a: cannot write its log");
  }

  @Test
  void aHostThatShipsNothingIsPressing() {
    assertThat(said(status(new Status.Host("app", null, false, 0, null, null), node("a", true))))
        .containsExactly("BAD: No shipper on app");
    assertThat(said(status(new Status.Host("app", null, true, 0, "no", null), node("a", true))))
        .containsExactly("BAD: Shipping fails on app");
  }

  @Test
  void concernsAreWrittenAsJsonAndTheStatusIsStillRead() throws JsonProcessingException {
    Status status = status(SHIPPING, node("a", false));
    String json = Json.MAPPER.writeValueAsString(status);
    assertThat(json).contains("\"concerns\":[{\"subject\":\"node\",\"level\":\"bad\"");
    assertThat(Json.MAPPER.readValue(json, Status.class)).isEqualTo(status);
  }
}
