# shellcheck shell=bash
# Shared by the scripts, which it puts in the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# As many jobs as there are cores, or fewer if each cannot have 1.5 GB. JOBS overrides it.
job_count() {
  local by_memory
  by_memory=$(awk '/^MemAvailable:/ { print int($2 / 1500000) + 1 }' /proc/meminfo)
  echo "${JOBS:-$(($(nproc) < by_memory ? $(nproc) : by_memory))}"
}

# install_missing PACKAGE...
install_missing() {
  local package missing=() as_root=()
  for package in "$@"; do
    # Node.js from its makers includes npm, and clashes with Debian's.
    [[ $package == npm ]] && command -v npm >/dev/null && continue
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}"
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing[@]}" >/dev/null
}

# install_packages build|tests: installs whatever is missing from that part of packages.txt.
install_packages() {
  local last='$' packages
  [[ $1 == build ]] && last='/^# tests/'
  mapfile -t packages < <(sed -n "1,${last}p" scripts/packages.txt | grep -Ex "[a-z0-9][^:]*(:$(dpkg --print-architecture))?")
  install_missing "${packages[@]}"
}

install_node_modules() {
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund
}

# configure FOLDER [CMAKE OPTION...]
configure() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING "${@:2}"
}

# project_files PATTERN...: the files with such names, leaving out what is built or fetched.
project_files() {
  local pattern
  for pattern in "$@"; do
    find . \( -path './build*' -o -path ./dist -o -name .git -o -name node_modules \) -prune \
      -o -type f -name "$pattern" -printf '%P\n'
  done | sort
}
