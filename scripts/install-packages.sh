#!/usr/bin/env bash
# Installs the missing Debian 12 packages of the given groups: build, test, postgres, benchmark, lint.
set -euo pipefail

declare -A group_packages=(
  [build]="g++ make cmake ninja-build ccache mold pkg-config python3 libexpected-dev
    libfmt-dev libspdlog-dev libcli11-dev libtomlplusplus-dev nlohmann-json3-dev libisal-dev
    libssl-dev liblz4-dev libzstd-dev libcurl4-openssl-dev libpq-dev zlib1g-dev libgtest-dev
    libgmock-dev libjemalloc-dev postgresql-server-dev-15 etcd-server openssl dpkg-dev file
    libexpat1-dev"
  [test]="etcd-client postgresql-15 redis-tools python3-redis python3-pytest python3-pytest-xdist
    python3-pytest-timeout python3-psycopg spin prometheus git patroni python3-etcd haproxy
    pgbouncer pgbackrest iproute2 python3-idna curl"
  [postgres]="postgresql-15 python3-psycopg"
  [benchmark]="fio postgresql-15 python3-psycopg redis-tools"
  [lint]="clang-19 clang-tidy-22 clang-format-19 libclang-rt-19-dev libclang-rt-22-dev
    flake8 mypy shellcheck"
)
[[ $(uname -m) != x86_64 ]] || group_packages[build]+=" libipsec-mb-dev"

missing_packages=()
for group in "$@"; do
  for package in ${group_packages[$group]}; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
done
((${#missing_packages[@]})) || exit 0

as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"
