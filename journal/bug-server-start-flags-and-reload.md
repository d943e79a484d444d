# Three mistakes at a server's start

**Found by** an independent model-run test of the clients and of access control, as leads.

| Symptom | Cause | Fix |
|---|---|---|
| With `--client-memory 0`, `walkv` answered no request | Half of the limit bounds a connection's output, so it was always full | Less than 64 KiB is refused |
| `--listen 0.0.0.0:PORT` without `--advertise-client` published the wildcard; `--postgres-listen` did the same | Only `--advertise` was checked | The port is published with the host of the node's own address. A refusal would have stopped servers that run today |
| `systemctl reload` ended a server that was still recovering its data | The handler of SIGHUP was installed only in `Runtime::run` | It is installed before the certificates are loaded, and the reload follows the start. Ignoring the signal would have lost a renewal |

**Tests.** `tests/integration/test_server_start.py`.

**Cost.** A `--client-memory` below 64 KiB no longer starts.
