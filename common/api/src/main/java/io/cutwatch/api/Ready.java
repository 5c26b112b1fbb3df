package io.cutwatch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a node's HTTP answer that it can serve.
 *
 * @param version the ledger's
 * @param members null from a release before 0.4.0
 */
public record Ready(long version, @Nullable List<String> members) {}
