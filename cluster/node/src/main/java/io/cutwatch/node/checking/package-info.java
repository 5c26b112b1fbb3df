/** Runs checkers: which runs this node checks, their threads, snapshots and commits. */
package io.cutwatch.node.checking;
