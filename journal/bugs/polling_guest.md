# Polling a file did not advance a nonblocking collective read

**Found by** a tester (a model), in [an unreleased fix](guest_part.md).

**How it showed.** One rank waited for the read for ever, while another on its machine polled the shared pointer.

**Cause.** A file call took only the engine's input, and not its neighbours' messages.

**Fix.** It takes both.

**Cost.** A look at the neighbours' rings in each file call.

**Test.** `files/polling_guest`.
