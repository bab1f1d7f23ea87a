#!/usr/bin/env bash
# Installs the dependencies of test.sh.
set -euo pipefail
source "$(dirname "$0")/environment.sh"
install_requirements requirements-dev.txt
