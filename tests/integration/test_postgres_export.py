"""`walwitness journal export` as the continuation of a WAL archive."""

import json

import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, SPARE_HOST, STREAM, CommandError
from test_offline_tools import export_stream
from test_postgres_archive import archive_server, start_archive

__all__ = ["archive_server", "start_archive"]


def test_export_of_a_backfilling_witness_reports_the_unarchived_log(start_archive, tmp_path):
    lab, archive = start_archive()
    archive.create_backlog(2)
    # No new witness can backfill the segments that the standbys have removed. The former one is
    # down, because a promotion keeps a log host that no other can reach.
    with lab.pause_nodes(*CONTROLLERS):
        for name in lab.nodes:
            if name.startswith(("host-east", "host-west")):
                lab.run_lab("partition", HOME_NODE, name)
        lab.kill_nodes(LOG_HOST, SPARE_HOST)
        lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
        lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_new_primary(HOME_NODE)
    lab.kill_nodes(*CONTROLLERS)
    log_host = lab.get_stream()["log_host"]
    # Without the start of a segment, the export would fail before it writes any file.
    archive.write_segments(2)
    lab.kill_nodes(log_host)

    with pytest.raises(CommandError, match="neither in the export nor known to be archived"):
        export_stream(lab.get_data_directory(log_host), tmp_path / "export")
    manifest = json.loads((tmp_path / "export/manifest.json").read_text())
    assert manifest["previous_witnesses"] == [LOG_HOST]
