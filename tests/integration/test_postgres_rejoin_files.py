"""What a rejoin may replace, and what an interrupted one leaves."""

import shutil

import pytest

from lab import EAST_NODE, HOME_NODE, STREAM, WEST_NODE, CommandError, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import (
    PROGRAM_NAMES,
    fail_over,
    replace_primary,
    run_as_server_user,
    run_rejoin,
    wrap_programs,
)
from postgres_stream import choose_address, choose_host
from standalone_postgres import MODULE_PATH, POSTGRES_DIRECTORY
from walwitness_lab.postgres_programs import give_to_server_user

KILL_REJOIN = "kill -KILL $PPID"
ROW_COUNT = 5000


def hash_files(*directories):
    paths = (path for directory in directories for path in directory.rglob("*") if path.is_file())
    return {path: hash(path.read_bytes()) for path in paths}


def write_local_files(directory, owner):
    (directory / "conf.d").mkdir()
    for name in (f"{owner}-key.pem", "certificate", f"conf.d/{owner}.conf"):
        (directory / name).write_text(f"# {owner}\n")
    (directory / "server.key").symlink_to(f"{owner}-key.pem")
    give_to_server_user(directory, is_recursive=True)


@pytest.mark.parametrize("method", ["rewind", "interrupted_rewind", "staged_rewind", "base_backup"])
def test_local_files_are_kept_and_those_of_the_primary_are_not_copied(
    start_postgres, server_directory, method
):
    lab, workload = start_postgres(*(["--replicas=1"] if method == "staged_rewind" else []))
    # Only an interrupted rewind of the data itself, not of a copy, ends in a base backup.
    primary = fail_over(lab) if method == "interrupted_rewind" else replace_primary(lab)
    directory = lab.get_data_directory(HOME_NODE)
    write_local_files(directory, "own")
    write_local_files(lab.get_data_directory(primary), "primary")
    if method == "interrupted_rewind":
        programs = wrap_programs(server_directory, pg_rewind=KILL_REJOIN)
        with pytest.raises(CommandError, match="exit_status=-9"):
            run_rejoin(lab, HOME_NODE, bin_directory=programs)
    run_rejoin(lab, HOME_NODE, *(["--base-backup"] if method == "base_backup" else []))
    for name in ("own-key.pem", "certificate", "conf.d/own.conf", "server.key"):
        assert (directory / name).read_text() == "# own\n"
    assert (directory / "server.key").is_symlink()
    assert not list(directory.rglob("primary*"))
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == int(method in ("interrupted_rewind", "base_backup"))


def prepare_session_preload(server_directory):
    """Returns a lab's flag with which `attach` sets session_preload_libraries. With
    shared_preload_libraries, a server replays nothing into a tablespace without a directory."""
    shutil.copy(MODULE_PATH, server_directory)
    give_to_server_user(server_directory, is_recursive=True)
    library_path = f"$libdir:{server_directory}"
    return f"--database-flags=--shared_preload_libraries= --dynamic_library_path={library_path}"


def link_directories(lab, server_directory):
    """Gives each of two nodes a tablespace of its own, with the table `account`, and the standby a
    linked pg_wal. Returns the standby's directories."""
    tablespace, wal = server_directory / "a=b", server_directory / "wal"
    primary_tablespace = server_directory / "own"
    directory = lab.get_data_directory(EAST_NODE)
    lab.stop_nodes(EAST_NODE)
    shutil.move(directory / "pg_wal", wal)
    (directory / "pg_wal").symlink_to(wal)
    (wal / "notes").write_text("not WAL")
    for path in (tablespace, primary_tablespace):
        path.mkdir()
    give_to_server_user(server_directory, is_recursive=True)
    lab.commit_on_primary(f"CREATE TABLESPACE fast LOCATION '{primary_tablespace}'")
    rows = f"SELECT generate_series(1, {ROW_COUNT})"
    # Autovacuum would change the tablespace while a test has unmounted it.
    options = "WITH (autovacuum_enabled = off)"
    lab.commit_on_primary(f"CREATE TABLE account {options} TABLESPACE fast AS {rows}")
    (oid,) = lab.query(HOME_NODE, "SELECT oid FROM pg_tablespace WHERE spcname = 'fast'")
    with pytest.raises(CommandError, match="holds data that .* does not link"):
        run_rejoin(lab, EAST_NODE, "--base-backup")
    link = directory / "pg_tblspc" / str(oid)
    link.symlink_to(primary_tablespace)
    with pytest.raises(CommandError, match="belongs to the primary"):
        run_rejoin(lab, EAST_NODE, "--base-backup")
    link.unlink()
    link.symlink_to(tablespace)
    assert "the existing data is incomplete" in run_rejoin(lab, EAST_NODE)
    return directory, tablespace, wal


def count_accounts(lab, name):
    return retry_sql(lambda: lab.query(name, "SELECT count(*) FROM account"), f"{name} answers")[0]


def test_base_backup_that_is_killed_after_each_program_leaves_no_partial_standby(
    start_postgres, server_directory
):
    lab, workload = start_postgres("--replicas=1")
    directory, tablespace, wal = link_directories(lab, server_directory)
    (version_directory,) = tablespace.iterdir()
    expected_hashes = hash_files(directory / "base", version_directory)
    calls_path = server_directory / "calls"
    # Each program kills the rejoin after the first call with a new number within a run.
    commands = {
        name: f"echo {name} >> {calls_path}\n"
        f"mkdir {calls_path}.{name}.$(grep -cx {name} {calls_path}) 2>&- && {KILL_REJOIN}"
        for name in PROGRAM_NAMES
    }
    programs = wrap_programs(server_directory / "bin", **commands)
    is_replaced = False
    for _ in range(100):
        calls_path.unlink(missing_ok=True)
        try:
            run_rejoin(lab, EAST_NODE, "--base-backup", bin_directory=programs)
            break
        except CommandError as error:
            assert "exit_status=-9" in str(error)
        is_replaced |= not (directory / "global/pg_control").exists()
        if is_replaced:
            assert not (directory / "standby.signal").exists()
        else:
            assert hash_files(directory / "base", version_directory) == expected_hashes
    assert is_replaced
    assert list(tablespace.iterdir()) == [version_directory]
    assert (directory / "pg_wal").readlink() == wal
    assert (wal / "notes").exists()
    lab.start_nodes(EAST_NODE)
    assert count_accounts(lab, EAST_NODE) == ROW_COUNT
    workload.verify_nodes()


def test_emptied_tablespace_keeps_the_server_from_a_promotion_until_a_copy_is_complete(
    start_postgres, server_directory
):
    lab, workload = start_postgres("--replicas=1", prepare_session_preload(server_directory))
    _, tablespace, _ = link_directories(lab, server_directory)
    shutil.rmtree(next(tablespace.iterdir()))
    programs = wrap_programs(server_directory / "bin", pg_basebackup=KILL_REJOIN)
    with pytest.raises(CommandError, match="exit_status=-9"):
        run_rejoin(lab, EAST_NODE, "--base-backup", bin_directory=programs)
    lab.commit_on_primary("CREATE TABLE payment TABLESPACE fast AS SELECT 1")
    lab.start_nodes(EAST_NODE)
    retry_sql(lambda: lab.query(EAST_NODE, "TABLE payment"), "the standby has replayed the table")
    with pytest.raises(CommandError, match="pg_tblspc"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.stop_nodes(EAST_NODE)
    assert "base backup" in run_rejoin(lab, EAST_NODE)
    lab.start_nodes(EAST_NODE)
    assert count_accounts(lab, EAST_NODE) == ROW_COUNT
    workload.verify_nodes()


def test_last_other_copy_is_unchanged_until_its_rewind_is_complete(
    start_postgres, server_directory
):
    lab, workload = start_postgres("--replicas=1")
    link_directories(lab, server_directory)
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    fail_over(lab)
    workload.wait_for_commits()
    lab.commit_on_primary("INSERT INTO account VALUES (0)")
    directories = (lab.get_data_directory(HOME_NODE) / "base", *server_directory.glob("own/PG_*"))
    # The first run only recovers the crashed server.
    command = f'[ "$1" = --single ] && {KILL_REJOIN}'
    programs = wrap_programs(server_directory / "bin", postgres=command, pg_rewind=KILL_REJOIN)
    hashes = []
    for _ in range(2):
        with pytest.raises(CommandError, match="exit_status=-9"):
            run_rejoin(lab, HOME_NODE, bin_directory=programs)
        hashes.append(hash_files(*directories))
    assert hashes[0] == hashes[1]
    base_backup_count = lab.count_base_backups()
    run_rejoin(lab, HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert count_accounts(lab, HOME_NODE) == ROW_COUNT + 1
    assert lab.count_base_backups() == base_backup_count


def test_complete_copy_is_installed_although_the_primary_is_lost(start_postgres, server_directory):
    lab, workload = start_postgres("--replicas=1")
    lab.stop_nodes(EAST_NODE)
    # The second sync is that of the installed copy.
    command = (
        f"mkdir {server_directory}/synced 2>&- || kill -QUIT {lab.nodes[HOME_NODE]['pid']}"
    )
    programs = wrap_programs(server_directory, initdb=command)
    run_rejoin(lab, EAST_NODE, "--base-backup", bin_directory=programs)
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(EAST_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    workload.verify_nodes(absent_nodes={HOME_NODE})


def test_directory_of_a_cloned_cluster_is_refused(start_postgres, server_directory):
    lab, workload = start_postgres()
    directory = server_directory / "clone"
    host, port = choose_address(choose_host())
    source = f"--dbname={lab.get_conninfo(HOME_NODE)}"
    flags = ("--no-sync", "--checkpoint=fast", "-D", directory)
    run_as_server_user(POSTGRES_DIRECTORY / "pg_basebackup", source, *flags)
    with (directory / "postgresql.auto.conf").open("a") as file:
        file.write(f"walwitness.enforce = detached\nlisten_addresses = '{host}'\nport = {port}\n")
        file.write("synchronous_standby_names = ''\n")
    pg_ctl = (POSTGRES_DIRECTORY / "pg_ctl", "-D", directory)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    workload.wait_for_commits()

    def assert_refused(name, message, *flags):
        with pytest.raises(CommandError, match=message):
            run_rejoin(lab, name, *flags, data_directory=directory)

    run_as_server_user(*pg_ctl, "start", f"--log={server_directory}/clone.log")
    try:
        assert_refused(HOME_NODE, "walwitness.enforce = detached")
        assert_refused(WEST_NODE, "does not run in", "--discard-lost-commits")
        assert_refused(HOME_NODE, "does not answer at", "--discard-lost-commits")
        primary_flag = f"--primary=staging-1={host}:{port}@home"
        lab.run_walwitness("postgres", "attach", "staging", primary_flag, "--no-require-replica")
    finally:
        run_as_server_user(*pg_ctl, "stop", "--mode=immediate")
    expected_hashes = hash_files(directory)
    assert_refused(HOME_NODE, "belongs to stream staging", "--discard-lost-commits")
    assert hash_files(directory) == expected_hashes
    # Release 0.2.0 did not record the stream.
    auto_path = directory / "postgresql.auto.conf"
    auto_path.write_text(auto_path.read_text().replace("walwitness_node.", "#"))
    assert_refused(HOME_NODE, "may belong to staging-1")


def test_marker_of_an_interrupted_rejoin_does_not_cover_other_data(
    start_postgres, server_directory
):
    lab, _ = start_postgres()
    fail_over(lab)
    programs = wrap_programs(server_directory, pg_rewind=KILL_REJOIN)
    with pytest.raises(CommandError, match="exit_status=-9"):
        run_rejoin(lab, HOME_NODE, bin_directory=programs)
    directory = lab.get_data_directory(HOME_NODE)
    shutil.rmtree(directory)
    run_as_server_user(POSTGRES_DIRECTORY / "initdb", "--no-sync", directory)
    expected_hashes = hash_files(directory)
    with pytest.raises(CommandError, match="holds another database"):
        run_rejoin(lab, HOME_NODE)
    assert hash_files(directory) == expected_hashes


@pytest.mark.parametrize("is_reverted", [False, True])
def test_commits_of_an_overridden_primary_are_not_discarded_unasked(start_postgres, is_reverted):
    lab, workload = start_postgres()
    workload.stop_threads()
    lab.run_lab("partition", HOME_NODE)
    lab.alter_system(HOME_NODE, "synchronous_standby_names", "")
    lab.alter_system(HOME_NODE, "walwitness.enforce", "allow_data_loss")
    retry_sql(lambda: [lab.query(HOME_NODE, "CREATE TABLE only_copy ()", "")], "it commits alone")
    (table_path,) = lab.query(HOME_NODE, "SELECT pg_relation_filepath('only_copy')")
    if is_reverted:
        lab.alter_system(HOME_NODE, "synchronous_standby_names", "walwitness_1")
        lab.alter_system(HOME_NODE, "walwitness.enforce", "on")
    lab.wait_for_new_primary(HOME_NODE)
    lab.run_lab("heal")
    lab.wait_until_stopped(HOME_NODE)
    with pytest.raises(CommandError, match="may hold the only copy"):
        run_rejoin(lab, HOME_NODE)
    assert (lab.get_data_directory(HOME_NODE) / table_path).exists()
    run_rejoin(lab, HOME_NODE, "--discard-lost-commits")
    assert not (lab.get_data_directory(HOME_NODE) / table_path).exists()


def test_override_whose_commits_the_successor_has_does_not_block_the_rejoin(start_postgres):
    lab, workload = start_postgres()
    lab.alter_system(HOME_NODE, "walwitness.enforce", "allow_data_loss")
    record_path = lab.get_data_directory(HOME_NODE) / "pg_replslot/walwitness.override"
    wait_until(record_path.exists, "the primary commits under the override")
    lab.alter_system(HOME_NODE, "walwitness.enforce", "on")
    workload.wait_for_commits()
    lab.retry_walwitness("promote", STREAM, "--to", WEST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    run_rejoin(lab, HOME_NODE)
    assert not record_path.exists()
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()


def test_repeated_rejoin_takes_the_base_backup_that_a_broken_slot_needs(
    start_postgres, server_directory
):
    lab, workload = start_postgres("--stream-cap=32MiB")
    lab.stop_nodes(WEST_NODE)
    lab.write_log(48)
    lab.wait_for_replica_state(WEST_NODE, "broken")
    programs = wrap_programs(server_directory, pg_basebackup=KILL_REJOIN)
    with pytest.raises(CommandError, match="exit_status=-9"):
        run_rejoin(lab, WEST_NODE, bin_directory=programs)
    assert "copying a base backup" in run_rejoin(lab, WEST_NODE)
    lab.start_nodes(WEST_NODE)
    workload.verify_nodes()


def test_last_standby_rejoins_while_a_large_record_waits_at_the_cap(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--stream-cap=32MiB")
    lab.kill_nodes(EAST_NODE, wipe=True)
    message = "pg_logical_emit_message(true, 'test', repeat('x', 48 * 1048576))"
    lab.query(HOME_NODE, f"SET synchronous_commit = local; SELECT {message}")
    lab.wait_for_stream("commits are throttled", lambda entry: entry["throttle_reason"])
    lab.start_nodes(EAST_NODE)
    workload.verify_nodes()
