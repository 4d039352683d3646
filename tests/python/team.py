"""Prints its team. Team 1 kills itself in its first attempt."""

import os
import signal

import tidelock

info = tidelock.team_info()
if (info.team, info.attempt) == (1, 1):
    os.kill(os.getpid(), signal.SIGKILL)
print(info.team, info.teams, info.attempt)
