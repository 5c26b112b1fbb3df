package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;

/**
 * A node of the cluster.
 *
 * @param name the address of its HTTP API, from which its other ports follow
 * @param addresses unused, but part of the stored format
 * @param zone its failure domain, or empty
 */
public record Member(
    String name, Map<String, String> addresses, @JsonSetter(nulls = Nulls.AS_EMPTY) String zone) {
  public Member(String name) {
    this(name, "");
  }

  public Member(String name, String zone) {
    this(name, Map.of(), zone);
  }
}
