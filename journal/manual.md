# A manual for a new reader

## The problem

The manual of 0.3.0 was accurate, but an experienced operator could not follow parts of it. Each fix had added a clause to an existing
sentence, to keep the pages short. Known issues were 69% of the README. "Mark", "vote" and "cap" were used before they were defined, and
half of the PostgreSQL guide was rare cases.

## Options

| Option | Result |
|---|---|
| Expand every sentence in place | Not tried. It would have made the manual much longer, and left the rare cases in the guides |
| Add a tutorial, and keep the pages | Not tried. The runbook and the references would have stayed hard to read |
| Split by task, and remove internals | Chosen |

## What changed

- `concepts.md` defines each term once. A log host is the process and a witness its role for one stream; "archive" is only PostgreSQL's;
  "deposed primary" became "former primary", and "registry" became "etcd" outside the names of commands.
- The guides give the ordinary path. Their output was captured from the guide's commands on the namespaces of `tests/integration/machines.py`.
- Each known issue is a trigger, an effect and a remedy. Sentences with several conditions became tables.
- Details that only a developer needs moved to [manual-internals.md](manual-internals.md).

Before the pages of new features, README.md and docs/ went from 39,400 to 39,800 words by `wc -w`, and the README from 2,070 to 670.

## A new user's test

A model with only the manual set up a cluster and answered ten questions of an operator. The set-up and the failover worked as written. It
answered five questions, three in part, and two not reliably: the journal's size, for which three pages gave different figures, and the upgrade,
whose steps were spread over six pages. Removing the certificates after a detach kept PostgreSQL from starting. Each of these now has one section,
which, with the new known issues, raised the count by about 3,000 words. The test was not repeated.

One wrong guess: the set-up guide looked complete because a test runs its commands. It named neither the ports nor the module package that
PostgreSQL 16 to 18 need, and listed the required settings after the command that checks them.
