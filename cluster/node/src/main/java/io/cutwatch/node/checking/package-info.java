/** Runs checkers: which runs this node checks, their threads, checkpoints and commits. */
package io.cutwatch.node.checking;
