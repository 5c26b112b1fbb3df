/** Files, locks and threads, as every part of a node uses them. */
package io.cutwatch.os;
