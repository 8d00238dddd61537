"""Callers of which `/proc` shows little, or the wrong thing: rings, and programs of 32 bits."""
