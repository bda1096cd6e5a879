# shellcheck shell=bash
# Sourced by the other scripts: exports JAVA_HOME as a JDK 25 or later, or exits with instructions.

is_supported_jdk() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

find_jdk() {
  local candidate default_java
  default_java=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "error: Willow needs JDK 25 or later. Install one ('apt install openjdk-25-jdk', 'sdk install java 25-tem'" \
    "or Eclipse Temurin's archive) and set JAVA_HOME if it is not under /usr/lib/jvm." >&2
  exit 1
}

find_jdk
