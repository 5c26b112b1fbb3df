package io.cutwatch.oracle;

import java.util.Map;

/**
 * What a report says of one process of a cut.
 *
 * @param open no ending event was known at detection
 */
public record Claim(
    String process,
    long interval,
    long until,
    boolean open,
    Map<String, Long> clock,
    boolean clockIsBound) {}
