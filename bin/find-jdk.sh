# shellcheck shell=bash
# Sourced by the scripts in this directory. Exports the JAVA_HOME of a JDK 25, or exits.

find_jdk() {
  local default_java candidate
  default_java=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${HOME:-}"/.jdks/*/lib/jvm; do
    if [[ -x $candidate/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  cat >&2 <<'MESSAGE'
Skipline needs JDK 25. Set JAVA_HOME to one, or install it with one of:
  sudo apt-get install openjdk-25-jdk-headless               # Debian 13, Ubuntu 24.04
  micromamba create -p ~/.jdks/25 -c conda-forge openjdk=25  # any Linux distribution
MESSAGE
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
