"""What tests and tools need to run real jobs: processes, the launcher and separate hosts."""
