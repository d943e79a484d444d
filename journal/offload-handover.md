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

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| Event | Effect |
|---|---|
| The store is slow or down | New log stays on the disk, and uploads resume by themselves. A replica that needs offloaded log waits. If every replica does, the stream shows as unprotected within 10 s, and a promotion waits for the store |
| An object is missing or damaged | The log host fetches the range from another witness or a database node. If none has it, the slots below it break. No replica receives an unverified byte |
| The primary and its log host are destroyed | `promote --allow-data-loss` continues at the last complete record in the store. The next witness first reads that whole backlog. If the store fails for 10 s, the log ends at the best replica, and the rest is orphaned |
| A PostgreSQL primary restarts while its log host's disk is old or empty | Objects beyond the log that another node confirms can be of another branch. They become orphaned log, and the witness copies that range from the primary |
| The log host restarts | Its metadata lists the objects, so it needs nothing from the store to serve |
| The stream moves or fails over | The next witness uses the objects without copying them |
| The log host is destroyed | The next witness takes the slots and objects from etcd, where a controller records them every 10 s. It finds newer objects by listing, and fetches the last seconds from the database nodes |
| Two witnesses | The owner uploads. The mirror frees the same log, and takes the objects over |
| A log host starts without its store, or with another | It keeps the slots and reports an `offload_error`. Restore the flag, or resync the replicas that lag |
| The next witness has no access to the store | Placement avoids such a host. Otherwise it copies the backlog from the former witness, and slots beyond its host cap break |

Uploads start once a controller has written the stream's offload record, which it does when every process runs release 0.4.0.
From then on they need no controller. A log host that restarts resumes them when it reaches etcd.
