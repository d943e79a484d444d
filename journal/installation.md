# Following the guides

## Problem

The tests replace `systemctl`, and run where every package is installed. A model that had written none of release 0.2.0
therefore ran the guides' command blocks on minimal Debian 12 systems from `debootstrap`, under `systemd-nspawn --boot`,
with the package from a fresh clone.

## Results

| Guide | Commit | Where | Result |
|---|---|---|---|
| README: both demos and the manual failover | `7c0ee50` | A fresh clone, on a machine that had the dependencies | Passed |
| Deployment, steps 1 to 5 | `9fe508a` | Three virtual machines | Passed |
| Deployment, steps 1 to 6 | `7c0ee50` | Three containers on one machine | Passed |
| PostgreSQL, steps 1 to 5, the switchback, `haproxy.cfg` and a second cluster | `7c0ee50` | Seven containers on one machine, with `sshd` and PostgreSQL 15 | Passed, except for the second cluster's agents |

The PostgreSQL run added `--capacity 2GiB` and `--witnesses 2`. Its set-up has 12 commands, or 16 with the two loops
expanded, and edits no file. One more cluster takes one command per node and `attach`, and none on a log host.

## Findings

| Finding | State |
|---|---|
| For a second node on a machine without `--http-port`, `walwitness-setup node` succeeds, and the agent fails at every start because port 8008 is in use. `attach` reports the stream as protected, and `status` shows no problem | Documented, not fixed |
| Repeating `node` with `--http-port` succeeds and keeps the old port | Documented, not fixed |
| Step 5 needs `psql`, which the package does not install | Documented |
| `pg_ctlcluster start` reports a failure when the agent stops the former primary to rejoin it | The guide warns of it |
| By reading, a purge leaves the links that enable `walwitness-agent@` and `walwitness-start@` | Not fixed |

## Limits

The guides ran without load, and no machine lost power. The PostgreSQL guide did not run on separate machines.
PgBouncer, `--restore-command`, logins with passwords and the modules' own packages were not used.
