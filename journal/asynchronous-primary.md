# A PostgreSQL primary that commits without its witness

## Problem

The module's manual told a superuser to set `walwitness.enforce = off` and to clear
`synchronous_standby_names`. The stream still existed, so a controller took the witness's log for
complete and promoted a standby. Status showed the cause only while the witness could query the primary.
`stream delete` had a smaller case of the same: it disabled the module before it wrote the tombstone.

On the earlier code, three tests promoted a standby after those steps: by a failover after a restart of
the witness, by a failover after a move, and by a switchover while the primary was cut off from its
witness.

## Where the finding is stored

Options marked "not built" were rejected by reasoning.

| Option | Result |
|---|---|
| Only on the witness | Not built. The usual reason for an override is that the witness is down |
| Only in the registry | Not built. Commits continue without controllers or etcd, so only the witness may be looking |
| Both, and the primary's own answer to the probe and the seal | Chosen. Any of them refuses a promotion. An activation that keeps the primary copies the finding into the new configuration |

Only the witness can tell that it has caught up, so it ends both records. It sets its own flag with
every configuration that carries the mark. A report without the flag, at the registry's term and
revision, is therefore newer than the mark. The controller then probes once more, and removes the mark
by compare-and-swap.

- A seal sets the next term's name while the old witness still runs its checks. Any single witness name
  therefore counts as synchronous, or every planned switchover could refuse itself.
- The controller ignores a module that is not loaded, because its pooled session can predate the attach.
  The witness reconnects after each reload, and covers that case.
- An ordinary edit is refused while a term is pending, which is when commits wait. The mark is written
  anyway, and revokes the claim, because that attempt would activate a configuration without it.
- `--no-module` recorded nothing in the stream, so such a stream would never have failed over again. It
  now sets `require_module = warn`.

## Keeping the module on

| Option | Result |
|---|---|
| `off` takes effect once the witness's slot is dropped | Not built. A second attach creates the slot while `off` is set and no witness is named, so the module would refuse every client |
| A marker slot that `stream delete` creates | Not built. It needs a free slot, and a superuser can create it too |
| The module reads the registry | Not built. Every node would need etcd and a certificate in its commit path |
| `off` is refused. `stream delete` marks the registry and then sets `detached`; the override is called `allow_data_loss` | Chosen |

No option can stop a superuser, who can also remove the module. The chosen one leaves no documented or
accidental way to commit alone unnoticed: a standby without the witness's name is no candidate, so the
override starts with the standbys. What remains is a primary that is changed by hand and fails unseen.
The campaign's test of its own checks now uses exactly that to lose commits.

## Verification

`test_postgres_asynchronous_primary.py` passed on PostgreSQL 15, 16 and 18. One of its tests forces the
refused promotion, and finds acknowledged rows missing. A build without the catch-up condition, the
revocation of a claim and the mark of `stream delete` failed the test of each. The simulator runs no
PostgreSQL stream, so it does not cover any of this.
