# shellcheck shell=bash
# Shared by the benchmarks' run scripts. They install a peer with `install_missing PACKAGE >&2`.
source "$(dirname "${BASH_SOURCE[0]}")/../../scripts/common.sh"

# run_benchmark NAME [OPTION...]: builds the system and NAME_bench, and runs that in a scratch folder. The
# folder is under build/, because /tmp may lie in memory, where a sync costs nothing.
run_benchmark() {
  scripts/build >&2
  cmake --build build --target "$1_bench" -j "$(job_count)" >&2
  scratch=$(mktemp -d "$PWD/build/bench-XXXXXX")
  trap 'rm -rf "$scratch"' EXIT
  cd "$scratch" || exit
  "../$1_bench" "${@:2}"
}
