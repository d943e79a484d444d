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

## The monitoring listener

cpp-httplib was the plan. It has its own threads and TLS context, so it would have needed its own
certificate reload and handshake timeout. The listener instead runs on the process's network layer,
and parses only a request line. Metrics name every stream, and an operator's certificate is too
powerful for a Prometheus server, hence the `monitor` identity.
