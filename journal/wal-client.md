# The WAL client

## The problem

The witness received WAL through libpq. With TLS, each byte was copied three times after the kernel's copy: into OpenSSL's
buffer, into libpq's, and into the result of `PQgetCopyData`. Each message cost two allocations, each TLS record two `recv` calls,
and each read a `poll`, because libpq does not tell whether it has emptied the socket. Nothing behind `Connection`, such as the
[record layer](tls-records.md), could help PostgreSQL's streams.

## Options

| | A whole client | libpq logs in, then we take over (chosen) |
|---|---|---|
| Login methods | To write: password, MD5, SCRAM with SASLprep and channel binding, GSSAPI | All of libpq's, also those of later versions |
| Configuration | To write: the password file, service files, about 20 variables, six values of `sslmode` with their retries, default paths, CRL directories, libpq's host name rules | Unchanged |
| SQL and replication logins agree | Only while the two implementations do. A readiness check through libpq could pass, and the stream then fail to log in | By construction |
| The handshake | On the lane, or on a second loop with a move | On a worker thread, as before |
| New code | Estimated at 1,200 lines; not built | 450 lines, and 110 deleted from `PqConnection` and the simulator |
| Depends on | Nothing | `PQsslStruct`, and a way to free a `PGconn` without ending its session |

The data path is the same in both, so there was no speed to compare. A third option, taking over only while COPY BOTH lasts, would
have kept libpq's query code. It is unsound: the first WAL arrives together with CopyBothResponse, and stays in libpq's private buffer.

## Why the takeover is sound

- **It happens at the first ReadyForQuery.** The server then sends nothing but a notice or a fatal error. If libpq has buffered a whole
  one, it is lost, and the end of the stream follows a fatal error. If it has buffered a part, the rest fails as a protocol error.
  No WAL can be in the buffer, since no command was sent.
- **`PQfinish` must not touch the session.** It sends Terminate and `close_notify`, and reads after a failed write. It gets an eventfd in
  place of its socket, and an `SSL` whose shutdown flags make reads and writes fail before they change any state.
- **The secrets are captured before the handshake.** libpq creates its `SSL` and calls `SSL_connect` within one `PQconnectPoll`. A fast
  server can finish the handshake in that call, so a callback that is set after it can be too late. OpenSSL calls the constructors of
  `ex_data` inside `SSL_CTX_new`, and one of them installs a callback for the start of the handshake. The first version used the constructor in
  `SSL_new`. That worked with OpenSSL 3.0 and crashed with 3.6, which calls it before the session is initialized.
- **TLS 1.2, or a session in the middle of a record, stays with `SSL_read`**, on the same `Connection`.

`test_postgres_wal_client.py` streams after each login method with TLS 1.2 and 1.3, checks which record layer took over, and expects
a refusal for each TLS check. It also passed with libpq 18, OpenSSL 3.6 and a server of version 18, and with a key update after every third record.

## What else changed

- WAL is passed on as slices of the input as soon as it arrives, so a 128 KiB message no longer waits for its last byte.
- A status is sent at the end of the loop's iteration instead of with a system call of its own.
- The simulator had its own copy of the COPY protocol in its substitute for libpq. It now runs the production client, and
  substitutes only the login and SQL.
