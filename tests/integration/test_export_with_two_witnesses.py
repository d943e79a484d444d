"""`walwitness journal export` on one of two witnesses, either of which suffices for a commit."""

import json
import subprocess

from lab import CONTROLLERS, HOME_NODE, PROGRAM_DIRECTORY, STREAM, list_witnesses


def test_export_of_lagging_witness_does_not_look_complete(start_lab, tmp_path):
    lab = start_lab("--witnesses=2")
    owner, mirror = list_witnesses(lab.wait_for_witnesses(2))
    lab.wait_until_unthrottled(mirror)
    lab.kill_nodes(*CONTROLLERS, owner)
    assert lab.create_client(HOME_NODE).set("key", "acknowledged")
    commit_lsn = lab.get_info(HOME_NODE)["applied_lsn"]

    arguments = [PROGRAM_DIRECTORY / "walwitness", "journal", "export", f"--stream={STREAM}"]
    arguments += [lab.get_data_directory(owner), f"--output-directory={tmp_path / 'export'}"]
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode == 0:
        manifest = (tmp_path / "export/manifest.json").read_text()
        names_mirror = mirror in result.stdout + result.stderr + manifest
        assert json.loads(manifest)["end_lsn"] >= commit_lsn or names_mirror
