#!/usr/bin/env bash
# Usage: scripts/test-sanitized.sh [address|thread] [--build-only | PYTEST_ARGUMENT...]
# Runs tests with AddressSanitizer and UndefinedBehaviorSanitizer (the default), or with
# ThreadSanitizer.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-address} in
  address)
    preset=sanitize
    targets=(all)
    unit_test_pattern=.
    # These files reach the sockets, TLS, etcd and libpq, which the simulator replaces.
    test_files=(tests/integration/test_{access_control,bad_input,kv_commands,monitoring}.py
      tests/integration/test_{offline_tools,planned_changes,promotion,tls}.py
      tests/integration/test_postgres_{protocol,replication,timelines,upstream}.py)
    ;;
  thread)
    preset=thread-sanitize
    targets=(walwitness walkv lab walwitness-proxy walwitness-redirect postgres_module
      base_test io_test journal_test object_store_test postgres_test protocol_test registry_test)
    unit_test_pattern='Connection|Etcd|Logging|LoopPool|NameResolution|ObjectStore.*Test|SystemLoop'
    unit_test_pattern+='|Threading|Tls'
    test_files=(tests/integration/test_{tls,rolling_restart,retention,postgres_replication}.py)
    ;;
  *)
    echo "unknown sanitizer '$1'; expected address or thread" >&2
    exit 2
    ;;
esac

scripts/install-packages.sh build test
cmake --preset "$preset" --log-level=WARNING
cmake --build "build/$preset" --target "${targets[@]}"
[[ ${2:-} != --build-only ]] || exit 0
ctest --test-dir "build/$preset" --parallel "$((($(nproc) + 1) / 2))" --output-on-failure \
  --no-tests=error --tests-regex "$unit_test_pattern"
WALWITNESS_BIN=build/$preset/bin /usr/bin/python3 -m pytest --numprocesses auto --maxprocesses 12 \
  --dist loadgroup "${test_files[@]}" "${@:2}"
