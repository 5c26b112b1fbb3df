package io.cutwatch.agent.rules;

import java.util.BitSet;
import java.util.List;

/**
 * What a rules file says.
 *
 * @param ports the TCP ports whose connections carry causes
 * @param noticesPerSecond how many writes with no news may have a datagram
 */
public record Rules(List<Rule> rules, BitSet ports, int noticesPerSecond) {}
