"""A rejoin from a backup replays no WAL that a deposed primary has archived after the fork."""

import pytest

from lab import EAST_NODE, HOME_NODE, STREAM, CommandError, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import run_rejoin
from test_postgres_archive import archive_server, start_archive

__all__ = ["archive_server", "start_archive"]


def test_rejoin_waits_for_the_segment_of_the_fork(start_archive):
    lab, archive = start_archive("--no-auto-failover")
    archive.wait_until_complete()
    lab.commit_on_primary("INSERT INTO payment VALUES (100)")
    lab.run_lab("partition", HOME_NODE)
    (segment,) = lab.query(HOME_NODE, "SELECT pg_walfile_name(pg_switch_wal())")
    wait_until((archive.directory / segment).exists, "the isolated primary archives")
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.run_lab("heal")
    segment_outage_path = archive.outage_path.with_name(f"outage.00000009{segment[8:]}")
    segment_outage_path.touch()
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    wait_until((archive.directory / "00000002.history").exists, "the history files are archived")
    setting = f"restore_command = 'cp {archive.directory}/%f %p'"
    command = f"""cp -a {archive.server.data_directory}/. "$PGDATA" &&
        echo "{setting}" >> "$PGDATA"/postgresql.auto.conf"""

    with pytest.raises(CommandError, match=f"the archive lacks 00000009{segment[8:]}"):
        run_rejoin(lab, HOME_NODE, "--restore-command", command, "--timeout=3s")
    segment_outage_path.unlink()
    lab.query(EAST_NODE, "SELECT pg_switch_wal()")
    assert "replaying the archive" in run_rejoin(lab, HOME_NODE, "--restore-command", command)

    lab.start_nodes(HOME_NODE)
    lab.commit_on_primary("INSERT INTO payment VALUES (101)")
    statement = "SELECT count(*) FROM payment WHERE id >= 100"
    retry_sql(lambda: lab.query(HOME_NODE, statement, options="") == [2], "it replays")
