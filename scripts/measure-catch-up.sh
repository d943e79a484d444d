#!/usr/bin/env bash
# Usage: scripts/measure-catch-up.sh [FLAG OF walwitness-lab up]...
# Pauses a replica while redis-benchmark writes to the primary, then times the replica's catch-up.
set -euo pipefail
PATH=$(dirname "$0")/../build/release/bin:$PATH
commit_count=600000
directory=$(mktemp -d -p /var/tmp)
trap 'walwitness-lab down --directory "$directory" --delete; rmdir "$directory"' EXIT

get_node_url() {
  walwitness-lab status --directory "$directory" | awk -v name="$1" '$1 == name' |
    grep -oE '127\.0\.0\.1:[0-9]+' | sed 's#^#redis://#;q'
}
get_applied_lsn() {
  redis-cli -u "$1" INFO replication | tr -d '\r' | sed -n 's/^applied_lsn://p'
}

walwitness-lab up --directory "$directory" --log-hosts 1 --capacity 8GiB --stream-cap 4GiB "$@" \
  >/dev/null
primary_url=$(get_node_url stream-0-home)
replica_url=$(get_node_url stream-0-west)
walwitness-lab pause --directory "$directory" stream-0-west
redis-benchmark -u "$primary_url" -t set -n "$commit_count" -d 1500 -r 20000 -c 8 -P 128 --csv \
  2>/dev/null | awk -F '"' '$2 == "SET" { printf "primary: %d commits/s\n", $4 }'
end_lsn=$(get_applied_lsn "$primary_url")
walwitness-lab resume --directory "$directory" stream-0-west
start_time=$EPOCHREALTIME
until (($(get_applied_lsn "$replica_url") >= end_lsn)); do sleep 0.02; done
awk -v start="$start_time" -v end="$EPOCHREALTIME" -v count="$commit_count" -v bytes="$end_lsn" \
  'BEGIN { printf "replica: %d commits/s, %d MB/s\n", count / (end - start), bytes / (end - start) / 1e6 }'
