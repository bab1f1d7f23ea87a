#!/usr/bin/env bash
# Checks deploy/alerts.yml with promtool, and that each alert is in the runbook section that it names.
set -euo pipefail
cd "$(dirname "$0")/../.."
tool_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/promtool")
export PATH=$PATH:$tool_directory/usr/bin
# Installing Debian 12's package would start a Prometheus server, so it is only unpacked.
command -v promtool >/dev/null || (
  mkdir -p "$tool_directory/lists/partial" && cd "$tool_directory"
  options=(-qq --option "Dir::State::Lists=$PWD/lists" --option "Dir::Cache=$PWD")
  apt-get "${options[@]}" update
  apt-get "${options[@]}" download promtool 2>/dev/null || apt-get "${options[@]}" download prometheus
  dpkg-deb --extract ./*.deb .
)

promtool check rules deploy/alerts.yml
promtool test rules tests/alerts/cases.yml
# Those cases set their own interval.
grep --quiet --line-regexp '    interval: 5s' deploy/alerts.yml || { echo 'the group lacks interval: 5s' && exit 1; }

awk '
  FNR == NR && /^## / { anchor = tolower(substr($0, 4)); gsub(/ /, "-", anchor) }
  FNR == NR { sections["docs/runbook.md#" anchor] = sections["docs/runbook.md#" anchor] $0; next }
  $2 == "alert:" { alert = $3; missing[alert] }
  $1 == "runbook:" && index(sections[$2], "`" alert "`") { delete missing[alert] }
  END { for (alert in missing) { print alert " has no runbook entry"; code = 1 }; exit code }
' docs/runbook.md deploy/alerts.yml
