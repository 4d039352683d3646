# shellcheck shell=bash
await_sigterm_taken() { while ((0x$(awk '/^ShdPnd/ {print $2}' "/proc/$1/status") >> 14 & 1)); do sleep 0.01; done; }  # PID
