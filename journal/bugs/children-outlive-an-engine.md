# A script's children outlived an engine whose agent was stopped

Found by a tester (a model).

**How it showed.** With the agent stopped and the engine killed, a script's child ran on.

**Cause.** Only the agent held the lifeline's writing end.

**Fix.** The engine holds a pipe for each group, and dies with the agent.

The kernel kills a group only while one of its processes has the reading end. Children that close what they inherit are left to the agent.

**Cost.** The engine has two more descriptors for each rank.

**Tests.** `test_a_scripts_children_die_with_an_engine_whose_agent_is_stopped`.
