#!/usr/bin/env bash
# Runs PostgreSQL's own regression suite on a primary behind a witness, and compares the standbys.
# Usage: scripts/test-postgres-regression.sh [SOURCE_DIRECTORY]
# The sources must have the server's minor version. The default is Debian's source package.
set -euo pipefail

source_directory=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
scripts/install-packages.sh build test
scripts/build.sh

if [[ -z $source_directory ]]; then
  apt_directory=$(mktemp -d)
  trap 'rm -rf "$apt_directory"' EXIT
  source_directory=$apt_directory/source
  mkdir -p "$apt_directory/lists/partial" "$source_directory"
  # A private copy of the package sources leaves the system's unchanged.
  for path in /etc/apt/sources.list /etc/apt/sources.list.d/debian.sources; do
    [[ ! -f $path ]] ||
      sed -E 's/^(Types: )?deb( |$)/\1deb-src\2/' "$path" >"$apt_directory/${path##*/}"
  done
  apt_get=(env -C "$apt_directory" apt-get -qq -o Dir::Etc::sourcelist=/dev/null
    -o Dir::Etc::sourceparts="$apt_directory" -o Dir::State::lists="$apt_directory/lists"
    -o Dir::Cache="$apt_directory")
  "${apt_get[@]}" update
  "${apt_get[@]}" source --download-only \
    "postgresql-15=$(dpkg-query -W -f '${Version}' postgresql-15)"
  tar -xf "$apt_directory"/*.orig.tar.* -C "$source_directory" --strip-components=1
fi
/usr/bin/python3 tests/integration/postgres_regression_suite.py "$source_directory"
