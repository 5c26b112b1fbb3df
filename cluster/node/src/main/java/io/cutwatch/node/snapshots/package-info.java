/** The files of a checker, its snapshots, and their transfer to another node. */
package io.cutwatch.node.snapshots;
