/** What a command shows while it works. */
package io.cutwatch.cli.console;
