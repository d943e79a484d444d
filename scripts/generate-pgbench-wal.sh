#!/usr/bin/env bash
# Usage: scripts/generate-pgbench-wal.sh OUTPUT_FILE [TRANSACTION_COUNT] [tpcb|ledger]
# Saves the WAL of pgbench's transactions, for `walwitness-bench witness --postgres-wal`.
# tpcb: its default transactions. No checkpoint precedes them, so the WAL has small records and few
# full-page images. ledger: transfers between accounts with UUID keys, after a checkpoint.
set -euo pipefail
PATH=$(pg_config --bindir):$PATH
output_file=$(realpath "$1")
transaction_count=${2:-48000}
workload=${3:-tpcb}
if [[ $workload != tpcb && $workload != ledger ]]; then
  echo "workload=$workload is neither tpcb nor ledger" >&2
  exit 2
fi
workload_directory=$(realpath "$(dirname "$0")/../workloads")
client_count=4
PGHOST=$(mktemp -d)
export PGHOST PGDATA=$PGHOST/data PGPORT=5432 PGUSER=postgres PGDATABASE=postgres
# PostgreSQL refuses to run as root.
server_user=$(id -un | sed 's/^root$/postgres/')
chown "$server_user" "$PGHOST"
cd /
run_as_server_user() {
  setpriv --reuid="$server_user" "$@" >/dev/null
}
trap 'run_as_server_user pg_ctl stop --mode=immediate; rm -r "$PGHOST"' EXIT

run_as_server_user initdb --no-sync --auth=trust --username=postgres
run_as_server_user pg_ctl start --log="$PGHOST/log" --options="--listen_addresses='' \
  --unix_socket_directories=$PGHOST --fsync=off --autovacuum=off --max_wal_size=100GB \
  --checkpoint_timeout=1d"
if [[ $workload == ledger ]]; then
  psql -Xq --set=ON_ERROR_STOP=1 --file="$workload_directory/ledger-schema.sql"
  script_flag=--file=$workload_directory/ledger-transfer.sql
else
  pgbench --initialize --quiet --scale=$client_count 2>/dev/null
  script_flag=--builtin=tpcb-like
fi
switch_segment() {
  psql -XAtc 'SELECT pg_walfile_name(pg_switch_wal())'
}
previous_segment=$(switch_segment)
pgbench "$script_flag" --no-vacuum --protocol=prepared --client=$client_count --jobs=$client_count \
  --transactions=$((transaction_count / client_count)) >/dev/null
last_segment=$(switch_segment)
for path in "$PGDATA"/pg_wal/0*; do
  if [[ ${path##*/} > $previous_segment && ! ${path##*/} > $last_segment ]]; then cat "$path"; fi
done >"$output_file"
