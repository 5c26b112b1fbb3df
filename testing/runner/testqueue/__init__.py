"""Runs the tests of all modules from one queue, each JVM on cores of its own."""
