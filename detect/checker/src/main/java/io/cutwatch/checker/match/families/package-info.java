/**
 * Finds keys by their parts. A <em>family</em> is the intervals of one flag whose keys agree in the
 * parts that a join knows, such as all tokens of one account.
 */
package io.cutwatch.checker.match.families;
