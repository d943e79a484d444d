# Access control: the registry and the identity of servers

## Problem

Log hosts checked each client's identity, but etcd only required a certificate of the CA. A tenant's
database node could therefore rewrite or delete another stream's key, and nodes obey the registry.
Reading the code showed two more gaps. Clients checked only a server's host name, so a tenant could
register its own node as a log host and be given other tenants' streams. And etcd's peer port would
accept any certificate of the CA.

## Identifying a client to etcd

| Option | Outcome |
|---|---|
| Common name as the etcd user, through the JSON gateway | The gateway calls etcd with the server's own certificate, so etcd refuses such requests once authentication is on. Tried with etcd 3.4.23 |
| Speak gRPC with libcurl, which makes the common name work | Tried with curl 7.88.1 against etcd 3.4.23: the first request over HTTP/2 without TLS succeeds, and the second one on the same connection gets no response. Clusters without TLS would need a connection per request, or a second codec |
| The gRPC library | Not tried: it adds protobuf and vendored `.proto` files |
| A password file per node | Not built: a second secret to distribute and to keep in step with the certificate |
| A password that is a hash of the private key | Chosen |

The costs: `access grant` needs each identity's key, a new key needs a new grant, and etcd must run
without `--client-cert-auth`. A request whose token is refused was not executed, so even a write is
repeated after a new authentication.

An etcd without authentication is refused rather than warned about, because everything appears to work
in that state.

## Checking servers

etcd's permissions cover keys, not values, so a node can still describe itself as a log host. Checking
node records in the controller would not stop a tenant that takes a dead log host's port. So clients
check the role in the server's certificate, on the first response. No log is sent before that.

## etcd's quota

A tenant may write its own node record, and etcd keeps every old value until a compaction. The shipped
configuration compacts hourly, which bounds nothing within the hour.

| Option | Outcome |
|---|---|
| A shorter periodic compaction | Not built: the history still grows without a bound within the period, and safety would depend on etcd's configuration |
| Controllers compact on growth | Chosen. etcd 3.4.23 lets a controller compact, but refuses it a defragmentation |
| Controllers disarm the alarm | Not built: the quota applies to the file's size, which only a defragmentation lowers |
| Nodes register through a log host, and get no etcd user | Not built. It is the only complete fix: a tenant's user could also grant a lease and raise the `NOSPACE` alarm |

Four clients rewrote one key with 1.4 MB values, against one etcd 3.4.23 member with the default quota
and one controller. Each row is one run, on a loaded machine.

| Controller | Written | etcd's file | Controller's peak memory |
|---|---|---|---|
| Without compaction | 2,031 MB in 68 s, then `NOSPACE` | 2,155 MB | 57 MB |
| With it | 3,084 MB in 81 s, no error | 623 MB | 310 MB |

The file grew far beyond the few seconds of writes that we expected. The memory suggests that the
controller fell behind in parsing the watch events, and polled late; that was not examined. So this
bounds a faulty node, not a determined one.

## Revocation

Without a list, a leaked certificate kept its rights on log hosts until the CA was replaced.

| Option | Outcome |
|---|---|
| A list of refused names in etcd | Not built: database nodes may read only their own keys, and a name could never be used again |
| A CRL inside the CA file, which OpenSSL loads without further code | Not built: etcd and Prometheus read the same file, and a copy without the CRL would silently turn the check off |
| A CRL in a file of its own | Chosen. A missing, empty or foreign file fails the load |

A CRL lists serial numbers, but a renewal keeps the key. Revoking only the current certificate would
leave the leaked key valid with the previous one. So the CA's directory keeps every certificate, and a
revocation covers all of an identity's. It also renames the key, or the next renewal would certify it
again. The list expires with the CA: an expired list fails every handshake, and so every failover.

## The monitoring listener

cpp-httplib was the plan. It has its own threads and TLS context, so it would have needed its own
certificate reload and handshake timeout. The listener instead runs on the process's network layer,
and parses only a request line. Metrics name every stream, and an operator's certificate is too
powerful for a Prometheus server, hence the `monitor` identity.
