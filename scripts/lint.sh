#!/usr/bin/env bash
# Runs every linter. With paths as arguments, checks only the files under them.
set -euo pipefail
cd "$(dirname "$0")/.."

paths=("${@:-.}")
list_files() {
  git ls-files --cached --others --exclude-standard -- "${paths[@]}" | { grep -E "$1" || true; }
}

scripts/install-packages.sh build lint
cmake --preset fuzz --log-level=WARNING >/dev/null
list_files '\.(c|cc|h)$' | xargs -r clang-format-19 --dry-run --Werror
list_files '\.sh$|^packaging/(debian/|walwitness-setup)|^\.ci/run$' | xargs -r shellcheck
list_files '\.py$' | xargs -r /usr/bin/python3 -m flake8
list_files '^(tools|scripts|spec|tests/simulation)/.*\.py$' |
  xargs -r /usr/bin/python3 -m mypy --strict --ignore-missing-imports
list_files '\.(c|cc)$' | xargs -r -n 1 -P "$(nproc)" clang-tidy-22 -p build/fuzz --quiet \
  --extra-arg=-fno-caret-diagnostics
