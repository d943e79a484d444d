#!/usr/bin/env bash
# Runs every PostgreSQL test against other major versions than Debian's.
# Usage: scripts/test-postgres-versions.sh [PREFIX]... [-- PYTEST_ARGUMENT...]
# Each PREFIX contains bin/pg_config, the server and its headers. With no PREFIX, micromamba installs
# PostgreSQL 16, 17 and 18 from conda-forge into build/postgres/. When this script runs as root, the
# server's unprivileged account must be able to read each prefix.
set -euo pipefail

prefixes=()
while (($#)) && [[ $1 != -- ]]; do
  prefixes+=("$(realpath "$1")")
  shift
done
(($# == 0)) || shift
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test
scripts/build.sh
if ((${#prefixes[@]} == 0)); then
  for version in 16 17 18; do
    prefixes+=("$PWD/build/postgres/$version")
    [[ -x ${prefixes[-1]}/bin/pg_config ]] ||
      micromamba create --yes --quiet --prefix "${prefixes[-1]}" --override-channels \
        --channel conda-forge "postgresql=$version"
  done
fi

status=0
for prefix in "${prefixes[@]}"; do
  version=$("$prefix/bin/pg_config" --version | cut -d ' ' -f 2)
  echo "PostgreSQL $version"
  build_directory=$PWD/build/postgres-module-$version
  cmake --preset release -B "$build_directory" --log-level=WARNING \
    -DWALWITNESS_PG_CONFIG="$prefix/bin/pg_config" >/dev/null
  cmake --build "$build_directory" --target postgres_module
  WALWITNESS_POSTGRES_BIN=$("$prefix/bin/pg_config" --bindir) \
  WALWITNESS_POSTGRES_MODULE=$build_directory/lib/walwitness.so \
    /usr/bin/python3 -m pytest tests/integration/test_postgres_*.py --numprocesses auto \
    --dist loadgroup "$@" || status=1
done
exit "$status"
