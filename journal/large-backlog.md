# A backlog of 430 GB on separate machines

## Question

No run has had a backlog above 43 GB, a distributed store or a real link. Does one standby that is 430 GB behind catch up with every byte,
if its log host is destroyed halfway through the outage, and the next one halfway through the catch-up? Does it use 80% of its link?
One machine cannot answer this: it has 70 GB of disk, and no link.
