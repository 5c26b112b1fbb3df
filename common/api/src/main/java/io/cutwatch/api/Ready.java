package io.cutwatch.api;

import java.util.List;
import java.util.Objects;

/**
 * The body of a node's HTTP answer that it can serve.
 *
 * @param version the ledger's
 */
public record Ready(long version, List<String> members) {
  public Ready {
    Objects.requireNonNull(members, "it names no members: upgrade nodes and clients together");
  }
}
