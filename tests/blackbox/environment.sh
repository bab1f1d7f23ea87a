# shellcheck shell=bash
# Sourced by the scripts in this directory: installs the pinned dependencies into .venv and activates it.
test_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")

install_requirements() (
  # The lock serializes concurrent runs.
  exec 9<"$test_directory/requirements.txt"
  flock 9
  [[ -x $test_directory/.venv/bin/pip ]] || python3 -m venv "$test_directory/.venv"
  "$test_directory/.venv/bin/pip" install --quiet --disable-pip-version-check \
    --requirement "$test_directory/$1"
)

install_requirements requirements.txt
SLOTFIN_BIN=$(realpath --canonicalize-missing "${SLOTFIN_BIN:-$test_directory/../../target/release/slotfin}")
export SLOTFIN_BIN PATH=$test_directory/.venv/bin:$PATH PYTHONPATH=$test_directory
