# One silent name server of two blocked every failover

**Found by** an independent model-run test of the documented limits.

**How it showed.** With a default `resolv.conf`, each lookup waited 5 s for the first server. No replica was promoted in 60 s, and
`promote` failed too.

**Cause.** Every connection looked up its host anew, inside a deadline of 1 or 4 s, and a late result was discarded with its connection.

**Fix.** A process keeps the last addresses of each name. A connection starts a lookup at most once a second, waits 100 ms for it, and
otherwise uses those addresses while the lookup ends in the background. A lookup without an answer replaces no address. The native protocol, libpq
(through `hostaddr`) and etcd's client (through `CURLOPT_RESOLVE`) share this cache. The readiness check makes the connections of a
failover every 5 s, so their names are known before it.

Shortening the resolver's timeout was rejected: its minimum of 1 s is still above the timeout of a probe.

An independent model-run review found two regressions in the first version of this fix:

- The cache kept the address of a name that no longer existed. When a PostgreSQL standby restarted at a lost standby's address, the
  controller gave it the lost one's slot, and later promoted it under that name. Such an answer now discards the address.
- A name that also had a link-local IPv6 address, as a machine's own name has with `nss-myhostname`, failed every request to etcd,
  because curl refuses a zone index. curl now receives only the other addresses.

**Tests.** `NameResolutionTest.UsesTheLastAddressWhileALookupHangs`, `NameResolutionTest.DiscardsAnAddressOnlyIfItsNameNoLongerExists`
and `HttpClientTest.ConnectsToANameThatAlsoHasALinkLocalAddress`.

**Cost.** A changed address is used up to 1 s later. If a lookup takes over 100 ms, the connection that starts it still uses the old address.
A process that starts during the outage still waits 5 s for each first lookup.
