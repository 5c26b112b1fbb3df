/** Options that several commands share. */
package io.cutwatch.cli.options;
