"""walkv is started on the data directory of another stream."""

import pytest
from lab import EAST_NODE, CommandError, run_program


def test_directory_of_another_stream_is_left_unchanged(start_lab):
    lab = start_lab("--replicas=1", "--capacity=64MiB")
    lab.stop_nodes(EAST_NODE)
    directory = lab.get_data_directory(EAST_NODE)

    def hash_files():
        return {path: hash(path.read_bytes()) for path in directory.rglob("*") if path.is_file()}

    expected_hashes = hash_files()
    flags = ("--name=other", "--stream=other", f"--etcd={lab.etcd_url}", "--listen=127.0.0.1:0")
    with pytest.raises(CommandError, match="wrong_system_id"):
        run_program("walkv", *flags, "--peer-listen=127.0.0.1:0", f"--data-directory={directory}")
    assert hash_files() == expected_hashes
