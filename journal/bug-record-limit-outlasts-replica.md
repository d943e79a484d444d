# A dead replica's lowered record limit kept refusing writes

**Found by** an independent model-run test of storage.

**Symptom.** Another file filled one replica's file system, which lowered its record limit to 12.6 MiB. The primary refused a value
of 24 MiB, and still did after that replica had been killed.

**Cause.** The primary kept each node's last answer without expiry, and the limit in it now depends on free space.

**Fix.** A node also reports the limit of its log's capacity, and that applies while it does not answer. Dropping the limit would again
admit a record that its log can never hold. The highest limit seen was used at first, but a primary that started later had seen only the
lowered one, and kept it.

**Tests.** `PeerMonitorTest.LimitOfAFullFileSystemEndsWithTheAnswersOfItsNode` and `LoweredLimitEndsAlthoughThePrimaryHasSeenNoOther`.

**Cost.** One optional field in `DatabaseStatus`. A record that is written while a replica is down can take the space of its checkpoint.

**Still open.** While the replica answers and its state exceeds half of its log's capacity, its full file system refuses large records
instead of delaying them. The node cannot know whether another file will be deleted. If it assumes so and is wrong, the record
[takes the space of the checkpoint](bug-record-takes-space-of-checkpoint.md), and commits stop for good. The refusal names the node, loses
nothing and ends with the cause, so it stays. `NodeSpaceTest.OtherFileOfAReplicaDoesNotLowerTheLimit` is expected to fail.
