/**
 * Watches with variables. A {@code VariableMatcher} takes changes into a key index. The {@code
 * Proposer} puts each rise through a {@code Join}, and the {@code Decider} runs the elimination for
 * each instance that this proposes. {@code PendingInstances} wait in {@code RetryQueues}.
 */
package io.cutwatch.checker.match.variables;
