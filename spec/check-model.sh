#!/usr/bin/env bash
# Usage: check-model.sh MODEL PROPERTY|none [-DNAME=VALUE]...
# Searches the state space of MODEL.pml. Succeeds if the first violation is that of PROPERTY, or
# if there is none and PROPERTY is "none".
set -euo pipefail

model_file=$1.pml
expected_property=$2
shift 2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$(dirname "$0")"/*.pml "$work_directory"
cd "$work_directory"

spin "$@" -a "$model_file"
# A counterexample is found in less time than an optimized build takes.
[[ $expected_property == none ]] && optimization=-O1 || optimization=-O0
gcc "$optimization" -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM="${MEMORY_LIMIT_MIB:-1024}" -o pan pan.c
./pan -E -n -w23 | tee report.txt

if [[ $expected_property == none ]]; then
  grep -q 'errors: 0$' report.txt
  if grep -E 'Search not completed|too small|reached -DMEMLIM|out of memory' report.txt; then
    exit 1
  fi
else
  spin "$@" -t -p "$model_file" | grep -E '^ *[0-9]+:' | cut -c 1-160 | tail -n 400
  grep -q "assertion violated $expected_property " report.txt
fi
