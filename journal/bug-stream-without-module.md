# After `attach --no-module`, no switchover is possible, and a barrier can stay

An independent model-run test of the rejoin's fixes found the first. Both are open.

- `promote` refuses a healthy stream's standby: `list_setting_problems` exempts only `require_module = off`, and `--no-module` sets `warn`.
  A failover does not depend on that check. No fix was tried: without the module, a demotion ends waiting commits in ways that no test covers.
- The module or the agent removes an [expired archive barrier](bug-own-segments-archived-before-inherited.md). A node with neither has no
  process of ours, so only a controller can remove it.

Tests: `tests/integration/test_postgres_without_module.py`, expected to fail.

**Cost.** None; nothing changed.
