/** What nodes ask each other, and the means to ask. */
package io.cutwatch.node.peers;
