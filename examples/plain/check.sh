#!/bin/sh
# The check command for lorenz.f90, which exits with status 0 even after a blow-up.
grep -q '^normal end' stdout && [ -s final.bin ] && sync final.bin
