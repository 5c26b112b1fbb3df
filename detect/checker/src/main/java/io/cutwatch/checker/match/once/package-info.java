/**
 * Terms with ONCE. Each is an interval of its own beside the local parts: from a flag's first rise
 * for ever or, under NOT, until that rise.
 */
package io.cutwatch.checker.match.once;
