# A revoked password read tables on a deposed primary

An independent model-run test of earlier known issues found it. After a failover, a role's password was changed. The old password still
logged in to the partitioned former primary, and read its tables with `walwitness.confirm_reads = off`, which any user may set.

A login now sends a term request without waiting for it. Until that or a later request is answered, the session's own `off` has no
effect. Superusers are exempt, since they can disable the module, and so is a server whose configuration has `off`. Refusing the login
itself would lock out monitoring, and a module in `session_preload_libraries` loads only after it.

Test: `test_login_needs_one_confirmation_even_without_confirm_reads`. An ordinary session with `off` that connects during an outage of
the witness now waits for it; sessions that were already connected do not.

`test_clients_skip_a_primary_until_it_confirms_its_term` still expected such a new session to read. It now expects that of a new
superuser session, and of an ordinary one that connected before the outage.

**Cost.** Each ordinary user's login sends one term request. With `confirm_reads = off`, the session's first statement can wait for
that round trip, which was not measured.
