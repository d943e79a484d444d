# Documented renewals and additions did not work

**Found by** an independent model-run test that followed the manual to the letter.

| Symptom | Cause | Fix |
|---|---|---|
| etcd's and the operator's certificates expired | Only `init` issued them | `host` renews them |
| A renewal dropped a load balancer's name | `--host` replaced the list | The set-up passes `--keep-hosts` |
| A new standby could not start | Its settings name certificates that `node` installed only on a running server | `node` installs them first |
| etcd refused a new CA | It reads that file only at its start | The manual restarts it, as does `host` |
| A new key locked out the only operator | `access grant` logs in with the new key | A second operator grants it |

The test of the last row found that `access grant` ignored `--etcd` and `--tls-*` if the environment set them too: it shared
its options with `access revoke`, whose defaults were applied later.

**Test.** `test_setup_access.py`, which runs the manual's commands.

**Cost.** `node` runs twice for a new standby.
