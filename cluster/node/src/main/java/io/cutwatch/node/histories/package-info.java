/** Where a node's histories come from: its store, or a script. */
package io.cutwatch.node.histories;
