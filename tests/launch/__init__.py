"""Tests of mpiexec, the tidelock command and installation."""
