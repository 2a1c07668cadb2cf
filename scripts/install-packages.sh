#!/usr/bin/env bash
# Installs those of the Debian packages in the given list (one per line) that are missing.
set -euo pipefail
list_file=${1:?usage: install-packages.sh LIST_FILE}

if ! command -v dpkg-query >/dev/null; then
  echo "This system is not Debian; install the equivalents of the packages in $list_file yourself." >&2
  exit 0
fi

mapfile -t missing < <(
  # A package that provides a listed one, as other builds of Node.js provide npm, would conflict with it.
  dpkg-query --show --showformat='${db:Status-Status} ${Package} ${Provides}\n' | sed -n 's/^installed //p' | tr ', ' '\n' |
    grep --invert-match --line-regexp --fixed-strings --file=- "$list_file" | sort --unique
)
((${#missing[@]} > 0)) || exit 0

echo "Installing ${missing[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing[@]}"
