/** Trims the runs that have a retention: when to make a base, and when to let history go. */
package io.cutwatch.node.retention;
