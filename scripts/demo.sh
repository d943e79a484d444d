#!/usr/bin/env bash
# Installs packages, builds, starts a local cluster, runs load, kills a primary, fails over, verifies
# every acknowledged commit, prints figures and cleans up.
# Usage: scripts/demo.sh [--database kv|postgres]
set -euo pipefail
cd "$(dirname "$0")/.."

case "$*" in
  "" | --database[\ =]kv)
    scripts/build.sh
    exec build/release/bin/walwitness-bench run workloads/demo.toml
    ;;
  --database[\ =]postgres)
    scripts/install-packages.sh postgres
    scripts/build.sh
    PATH=$PWD/build/release/bin:$PATH exec /usr/bin/python3 scripts/postgres_demo.py
    ;;
  *)
    echo "usage: scripts/demo.sh [--database kv|postgres]" >&2
    exit 2
    ;;
esac
