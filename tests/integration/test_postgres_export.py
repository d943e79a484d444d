"""`walwitness journal export` as the continuation of a WAL archive."""

import json
import re

import pytest
from lab import CONTROLLERS, LOG_HOST, CommandError
from test_offline_tools import export_stream
from test_postgres_archive import archive_server, fail_primary, start_archive

__all__ = ["archive_server", "start_archive"]


def test_export_of_a_backfilling_witness_reports_the_unarchived_log(start_archive, tmp_path):
    lab, archive = start_archive()
    archive.create_backlog(2)
    # No new witness can backfill the segments that the standbys have removed.
    for name in lab.nodes:
        if name.startswith(("host-east", "host-west")):
            lab.run_lab("partition", LOG_HOST, name)
    fail_primary(lab)
    lab.kill_nodes(*CONTROLLERS, LOG_HOST)
    stream = lab.get_stream()
    log_host = stream["log_host"]
    if LOG_HOST in [entry["name"] for entry in stream["witnesses"]] or any(
        re.search(f"term=[2-9] primary=\\S+ log_host={LOG_HOST} ", lab.read_log(name))
        for name in CONTROLLERS
    ):
        pytest.skip("the failover kept the former log host, which has the unarchived log")
    # Without the start of a segment, the export would fail before it writes any file.
    archive.write_segments(2)
    lab.kill_nodes(log_host)

    with pytest.raises(CommandError, match="neither in the export nor known to be archived"):
        export_stream(lab.get_data_directory(log_host), tmp_path / "export")
    manifest = json.loads((tmp_path / "export/manifest.json").read_text())
    assert manifest["previous_witnesses"] == [LOG_HOST]
