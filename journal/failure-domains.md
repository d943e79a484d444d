# Failure domains

## Problem

The rules knew only "the same machine". A primary and its witness could share a rack or an availability zone, whose loss then stopped the stream and lost its
newest commits.

## Design

`are_colocated` compares two members' machines and domains, and every former user of the machine rule calls it or `list_colocated_hosts`. Controllers take the
domains from the node records. Witnesses and agents have no node records, so the configuration carries a copy for its database nodes.

The one difference is that the primary's machine is never a witness's, whereas its domain is the last resort (`PlacementRequest::colocated_hosts`).

| Question | Options | Decision |
|---|---|---|
| No host outside the domain is left in the zone | The primary's domain, with fast commits and no protection; or another zone, with 30 ms per commit | Another zone, as for a shared machine. The promise is about loss, and `status` reports the latency |
| A second witness would have to be in the primary's domain | Add it; or stay at one | Stay at one. A commit needs either witness, so the inner one could hold the only second copy. A controller also removes such a witness without a replacement |
| The domains of etcd's members | A field in etcd; a naming convention; a flag | The domain of the nodes on the member's machine, or else a flag of the controller. Only the leader needs it, and no format changes |
| The domain in a witness's `Member` | Fill it; or leave it empty | Empty. Nothing reads it, and every change of witnesses would need a further edit to set it |

A voluntary move excludes the primary's domain outright. Otherwise the return from another zone would find the last resort "better", and the next review would
move the stream out again.

## Checks

`walwitness-simulator --failure-domains` adds evacuations to the faults, and then destroys a domain with its disks, chosen without regard to the witnesses.
No operator helps until every stream commits. With `--two-witnesses`, seeds 601 to 1,800 had 971 such losses and no violation. The mutant `domain_placement`, whose controller ignores
the domains, fails at seed 7. The simulator's PostgreSQL model has no domains; `test_failure_domains.py` covers PostgreSQL with recorded clients.

That test first expected every stream to be protected after the loss, and failed rightly: with one of three etcd members gone, a new primary that shares its
domain with a second member is not protected.

Three of the first 1,500 seeds with two witnesses failed on expectations of the simulator that ignored the domains. In two, the only surviving replica shared the
primary's domain, so commits waited at the cap, as they do for a replica on the primary's machine. In one, the only other log host of the zone was in the primary's
domain, and a mirror in another zone could not keep up.
