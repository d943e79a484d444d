#!/usr/bin/env bash
# Runs the tests on a build with AddressSanitizer and UndefinedBehaviorSanitizer.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test
cmake --preset sanitize --log-level=WARNING
cmake --build build/sanitize
ctest --test-dir build/sanitize --parallel "$(nproc)" --output-on-failure --no-tests=error
# These files reach the sockets, TLS, etcd and libpq, which the simulator replaces.
WALWITNESS_BIN=build/sanitize/bin /usr/bin/python3 -m pytest --numprocesses auto --dist loadgroup \
  tests/integration/test_{access_control,bad_input,kv_commands,monitoring,offline_tools}.py \
  tests/integration/test_{planned_changes,promotion,tls}.py \
  tests/integration/test_postgres_{protocol,replication,timelines,upstream}.py
