/** A checker's files, and lending them to another node. */
package io.cutwatch.node.checkpoints;
