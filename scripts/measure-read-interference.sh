#!/usr/bin/env bash
# Usage: scripts/measure-read-interference.sh DIRECTORY FILE_GB COMMIT_RATE READ_SIZE:MB_PER_S...
# Runs the probe beside sequential direct reads by fio. That bounds what any log host can read from
# this device beside its commits. A read rate of 0 is unlimited. Each case starts in another part of
# the file's older half, so a file that exceeds the device's cache is read cold.
set -euo pipefail
PATH=$(dirname "$0")/../build/release/bin:$PATH
directory=$(mktemp -d -p "$1")
trap 'rm -r "$directory"' EXIT
file_mb=$(($2 * 1000))
commit_rate=$3
shift 3
fio_flags=(--name=log --filename="$directory/log" --direct=1 --ioengine=libaio --thread)

run_probe() {
  walwitness-bench probe --directory "$directory" --file-size 512MiB --rate "$commit_rate" \
    --warmup 2s --duration 4s |
    awk '$1 ~ /^(commits_per_s|p50_us|p99_us|cpu_steal_percent)$/ { printf " %s=%d", $1, $2 }'
}
get_read_bytes() {
  sed -n 's/^read_bytes: //p' "/proc/$1/io"
}

fio "${fio_flags[@]}" --rw=write --size=${file_mb}m --bs=1m --refill_buffers --end_fsync=1 >/dev/null
echo "no reads:$(run_probe)"
offset_mb=0
for reads in "$@"; do
  fio "${fio_flags[@]}" --rw=read --bs="${reads%:*}" --rate="${reads#*:}000000" --iodepth=2 \
    --offset=${offset_mb}m --time_based --runtime=1m &>/dev/null &
  fio_pid=$!
  offset_mb=$((offset_mb + file_mb / 2 / $#))
  run_probe >"$directory/figures" &
  probe_pid=$!
  sleep 4
  start_bytes=$(get_read_bytes $fio_pid)
  sleep 2
  read_rate=$((($(get_read_bytes $fio_pid) - start_bytes) / 2000000))
  wait $probe_pid
  kill $fio_pid
  wait $fio_pid || true
  echo "$reads: read_mb_per_s=$read_rate$(<"$directory/figures")"
done
