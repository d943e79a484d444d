"""Runs a walwitness cluster on one machine. See docs/lab.md."""
