"""Turns the description in api/ into headers, wrappers and Fortran modules."""
