# A dead replica's lowered record limit kept refusing writes

**Found by** an independent model-run test of storage.

**Symptom.** Another file filled one replica's file system, which lowered its record limit to 12.6 MiB. The primary refused a value
of 24 MiB, and still did after that replica had been killed.

**Cause.** The primary kept each node's last answer without expiry, and the limit in it now depends on free space.

**Fix.** While a node does not answer, the highest limit of its incarnation applies. Dropping the limit would again admit a record
that its log can never hold.

**Test.** `PeerMonitorTest.LimitOfAFullFileSystemEndsWithTheAnswersOfItsNode`.

**Cost.** A record that is written while a replica is down can take the space of its checkpoint. While that replica answers and its
state exceeds half of its log's capacity, its full file system still refuses large records instead of delaying them.
