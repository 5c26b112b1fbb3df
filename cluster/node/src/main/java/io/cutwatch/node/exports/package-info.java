/** A run as one file: writing it from a node, and reading it into another. */
package io.cutwatch.node.exports;
