package io.cutwatch.watch;

/** What stands for a key or a process in a term. */
public sealed interface Operand permits Name, Variable, KeyParts, Glob, AtLeast, AllBut {}
