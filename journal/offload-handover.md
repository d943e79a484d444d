# The controller's part in offloading

[The design](object-store.md) has the rules. This entry has what changed when they were modelled and built.

## The floor can fall

The design says that `floor_lsn` never falls. But etcd allows one comparison per write, and that is spent on the stream record's revision. So a delayed write of the same revision can
replace a later one. `spec/offload.pml` has two such writes in flight, a deposed owner that keeps running, and an override that ends the log below the floor.

A lower floor only retains more, except in one sequence: an owner reads a high floor, a delayed write lowers it, an override starts a term below the high floor, and the successor uploads
there. The deposed owner then deletes the successor's object, unless it spares every term that it has not seen (`TERM_BOUND`). Conversely, a successor must upload only above a floor that it has read
together with its own term (`OWNER_VIEW`). The search has 2.3 million states and takes 7 s. My first model kept an upload, its reply and the release as three steps, and passed 1 GiB without finishing.

## 64 runs instead of 1,024

A stream's metadata holds the runs twice while a term is pending, at 36 bytes each. With the largest configuration and adapter metadata, 5.5 kB of its 256 KiB were free. Raising that limit would
also have allowed a host's status to pass the 4 MiB of a frame. A backlog needs one run per term that wrote log, so 64 cover any outage without a crash loop. Beyond that, log stays on the device.

## Recorded slots

A native primary keeps the witness's last slots in memory, and a PostgreSQL primary has none. So after the loss of a witness, an offline replica got a slot at the start of what the primary retained, which is
far above its backlog. The successor now takes the slot from the offload record, which is up to 10 s old.

| Recorded state | Use | Why |
|---|---|---|
| Active | As if a member had reported it. It also raises an older active slot of the primary's report | An older position only retains more, but the log below the recorded one may be deleted |
| Resyncing | Keeps its pin | A base backup that is running needs the log from there |
| Broken | Ignored | The replica may have resynced since, and be the last usable one |

A record from before the last override is not used, because its positions can lie in dropped log. `BacklogSurvivesWhenOnlyTheRegistryHasItsSlot` ends with a resync if the record is ignored.

## Not built at first

[A later entry](offload-safety.md) has this, and the use of a record from before an override.

If the primary and the witness are both lost while every replica lags, `promote --allow-data-loss` ends the log at the best replica, although the store has more. That log is kept as orphaned objects.
To promote with it, a host would have to scan the last object for a record boundary before the controller chooses the end of the log, and the candidate would have to copy from that host within the attempt.
