# A script's children outlive an engine whose agent is stopped

Found by a tester (a model).

**How it showed.** With the agent stopped and the engine killed, a script's child ran on.

**Cause.** Only the agent holds the lifeline's writing end.

**Open.** The engine would need a lifeline of its own.

**Tests.** `test_a_scripts_children_die_with_an_engine_whose_agent_is_stopped`, which is expected to fail.
