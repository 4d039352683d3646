# A mirrored call hangs at the one survivor of a crash during a join (open)

Found by the simulator: `joins --saves --mirrors --story 5072`. Release 0.6.0 has it too.

**How it shows.** Two hosts ask to join while two of three machines are paused. Just after the pause, the windows get a new host, and every machine but one crashes, the new ones included. The survivor sees two crashes and two silences. A call on a mirrored window is still waiting 10 s later.

**Cause.** It was not traced, and no fix was tried.

**Test.** `test_no_mirrored_call_hangs_after_all_others_crash_while_hosts_join` is expected to fail. It repeats the story, which 11 of 30 schedules failed.
