#!/usr/bin/env bash
# Copies the product, etcd, PostgreSQL, the load generator and their libraries into a directory that
# runs at any path, on any machine with the same C library.
# Usage: package_runtime.sh BUILD_DIRECTORY RUNTIME_DIRECTORY
set -euo pipefail
build_directory=${1:?the first argument is the build directory}
runtime_directory=${2:?the second argument is the runtime directory}
binary_directory=$(pg_config --bindir)
library_directory=$(pg_config --pkglibdir)
share_directory=$(pg_config --sharedir)
postgres_root=$runtime_directory/postgres

mkdir -p "$runtime_directory"/{bin,lib} \
  "$postgres_root"{"$binary_directory","$library_directory","$share_directory"}
for program in walwitness walwitness-fleet-load; do
  strip --strip-debug -o "$runtime_directory/bin/$program" "$build_directory/bin/$program"
done
cp "$(command -v etcd)" "$(command -v etcdctl)" "$runtime_directory/bin/"
cp -L "$binary_directory"/* "$postgres_root$binary_directory/"
cp -L "$library_directory"/{plpgsql,libpqwalreceiver,dict_snowball}.so \
  "$library_directory"/*_and_*.so "$build_directory/lib/walwitness.so" \
  "$postgres_root$library_directory/"
cp -rL "$share_directory"/. "$postgres_root$share_directory/"
ln -sfn "postgres$binary_directory" "$runtime_directory/postgres-bin"
{ ldd "$runtime_directory"/{bin,postgres-bin}/* 2>/dev/null || true; } |
  awk '$2 == "=>" {print $3}' | sort -u | grep -vE '/lib(c|m|resolv|dl|pthread|rt)\.so' |
  xargs -I{} cp -L {} "$runtime_directory/lib/"
chmod -R a+rX "$runtime_directory"
