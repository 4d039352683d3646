"""Runs the benchmark's rows on each runtime and prints the table."""
