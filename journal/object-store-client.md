# The object store's client

## Problem

[Offloading](object-store.md) needs over 1 GB/s to S3 or a shared directory, from a process whose event loops must never block.
A wrong "not found" breaks a slot, so the client must also tell a lost object from a store that is absent.

## Threads

The design named libcurl's multi interface on one thread. We did not build it: an upload costs 2.1 to 2.4 CPU seconds per GB, so one thread would end at 450 MB/s.
Each request instead blocks a thread of a pool, with one pool per operation, and the directory and S3 share that code. A further thread fails every request
that has made no progress for 20 s (S3) or 60 s (a directory, where `fsync` shows none). That also covers a hung mount, a credential process and a name lookup,
which libcurl's own timeouts do not. With a FIFO in place of the marker, `object-store check` failed after 60 s, and exited 3 s later without its blocked thread.

## Measurements

`walwitness object-store check --size 4GiB`: 256 random objects of 16 MiB, 32 at a time, each compared after its download. MinIO 2025.01.20 on loopback and **tmpfs**.
The 32-core AMD EPYC virtual machine was **saturated by other work** (load 53 to 73, 2 to 11% idle, steal up to 0.6%), so the rates are lower bounds. Three runs of a few seconds each, in turn.

| Store | Put, MB/s | Put, CPU s/GB | Get, MB/s | Get, CPU s/GB |
|---|---|---|---|---|
| MinIO, TLS | 1,117; 1,669; 1,099 | 2.12; 2.35; 2.37 | 3,041; 3,081; 2,055 | 1.10; 1.15; 1.20 |
| MinIO, no TLS | 1,965; 1,440; 1,048 | 2.44; 2.51; 2.48 | 6,490; 2,774; 2,490 | 0.52; 0.46; 0.43 |
| Directory | 15,479; 13,549; 7,047 | 0.81; 0.70; 0.60 | 8,527; 6,830; 7,882 | 0.93; 0.73; 0.50 |

The CPU time is the client's, without compression. MinIO took 4.1 to 4.5 s per GB for both directions together. `openssl speed` gave 736 MB/s for MD5 and 1,728 MB/s for SHA-256.
So MD5 is 1.4 s/GB, or 60% of an upload. At a host's peak of 2.4 GB/s of WAL, compressed to 0.35, uploads need about 2 cores, of which MD5 has 1.1.

## Checksums

| Option | Cost, s/GB | Decision |
|---|---|---|
| `Content-MD5` | 1.4 | Kept: SeaweedFS checks nothing else, and log is released once its upload succeeds |
| `x-amz-checksum-crc32c` instead | Near 0 | Not built. It is the next gain, for servers known to check it |
| The body's SHA-256 in the signature | 0.6 | Only without TLS. With TLS the payload is unsigned, and the signed `Content-MD5` binds it |
| The ETag as a download's checksum | 1.4 | It is no MD5 under KMS |
| Our CRC-32C in `x-amz-meta-crc32c` | Near 0 | Kept. A mismatch repeats the download, so damage in transit is not taken for a damaged object |

## Signatures

libcurl 7.88.1 signs correctly if the URL is already canonical, `x-amz-content-sha256` is given, and `Expect` is left alone. The conformance test passes against
MinIO and SeaweedFS 4.18, with and without TLS, under a prefix with `=`, `+`, `&`, a space and `é`, and against MinIO with credentials from its `AssumeRole`.
Amazon S3 itself and NFS were not available.

## What counts as "not found"

- S3: only the code `NoSuchKey`. A proxy's 404 and `NoSuchBucket` are errors of the store. A 200 without an ETag is no stored object.
- A directory: an unmounted file system is an empty directory. So without the marker, every key of log is unavailable, and nothing is written below the mount point.

## The marker

The design wanted no conditional write. But all log hosts of a new cluster start together, each would write its own random `store_id`, and one that had uploaded under a
losing ID would later take the store for another. So the marker alone is created with `If-None-Match`, or `link`, and then read back. A server that ignores the condition
can cost a slot, never a commit; `object-store check` reports it. A cluster has no ID until its first stream, which the lab's first version overlooked: it waited for the marker before it created one.

## The export's start

The first version began at the first stored object. That lies on the 16 MiB grid, so a native stream's `log.bin` would have begun inside a record whenever the lowest slot had advanced.
It now begins at the stream's floor, where the local log would have begun without a store.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| Setting | Sources, of which the first that is set applies |
|---|---|
| Region | `AWS_REGION`, `AWS_DEFAULT_REGION`, the profile's `region`; `us-east-1` for a server other than AWS's |
| Endpoint | `--object-store-endpoint`, `AWS_ENDPOINT_URL_S3`, `AWS_ENDPOINT_URL`, the profile's `endpoint_url`. The bucket is then in the URL's path |
| Certificate authority | `AWS_CA_BUNDLE`, the profile's `ca_bundle`, the system's |
| Proxy | `https_proxy` or `http_proxy`, unless `no_proxy` lists the host or it is on loopback |

A change of these needs a restart. The client is tested against MinIO and SeaweedFS. It has not been run against Amazon S3, and its credential sources other than
keys and `AssumeRole` only against mocks.

- A log host starts 193 threads for the store, and opens up to 48 connections each for uploads and for downloads. A request fails after 20 s without progress, or after four attempts with backoff; the log host then repeats it.
- The server verifies each upload by its MD5. The log host verifies each download by its CRC-32C, and then each block.

The first source that is configured applies:

| Source | Settings |
|---|---|
| Variables | `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN` |
| The profile `AWS_PROFILE`, or `default` | `aws_access_key_id`, `aws_secret_access_key` and `aws_session_token`; or `credential_process`; or `role_arn` with `source_profile`, `credential_source` or `web_identity_token_file`, and optionally `external_id`, `role_session_name` and `duration_seconds` |
| A web identity, as in Kubernetes | `AWS_WEB_IDENTITY_TOKEN_FILE`, `AWS_ROLE_ARN`, `AWS_ROLE_SESSION_NAME` |
| A container's endpoint | `AWS_CONTAINER_CREDENTIALS_RELATIVE_URI` or `_FULL_URI`, with `AWS_CONTAINER_AUTHORIZATION_TOKEN` or `_TOKEN_FILE` |
| An EC2 instance's role, by IMDSv2 | Used if the store is AWS's or `AWS_EC2_METADATA_SERVICE_ENDPOINT` is set, unless `AWS_EC2_METADATA_DISABLED=true` |

Profiles are in the files `AWS_SHARED_CREDENTIALS_FILE` and `AWS_CONFIG_FILE`, by default `~/.aws/credentials` and `~/.aws/config`. Single sign-on and MFA need a `credential_process`.
Roles are assumed at `AWS_ENDPOINT_URL_STS` or `AWS_ENDPOINT_URL`, or else at the store's own server or AWS's regional endpoint.

Only keys in variables need a restart to change. Temporary credentials are renewed 5 minutes before they expire. Other keys are read again every minute,
and as soon as the server refuses them. While a renewal fails, the old credentials stay in use until they expire.

No key or token is written to a log, to etcd or to `status`. The standard error of a `credential_process` is discarded for that reason.
