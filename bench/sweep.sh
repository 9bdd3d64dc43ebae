#!/bin/sh
# Runs the simulator's sweeps one after another, then plots them. README.md lists the variables.
# Usage: sweep.sh [flags for every `fetchmesh sim`]
set -eu
cd "$(dirname "$0")"

# An empty list skips its sweep.
: "${TAB_COUNTS=100 1000 10000 50000 150000 500000}"
: "${REQUEST_BUDGETS=1.1 1.2 1.3 1.43}"
: "${LINK_LIMITS=24 32 48 64 96 128}"
: "${SWEEP_TABS:=20000}" "${DURATION:=2m}" "${RESULTS:=results/sweep}" "${PLOTS:=../docs/plots}"

mkdir -p "$RESULTS"
binary=$(cd "$RESULTS" && pwd)/fetchmesh
go build -C .. -o "$binary" ./cmd/fetchmesh

# run_simulation SCENARIO FLAG VALUE [FLAGS...] writes FLAG-VALUE.json. A failed promise does not end the sweep.
run_simulation() {
  scenario=$1 flag=$2 value=$3
  shift 3
  output=$RESULTS/$flag-$value started_at=$(date +%s) status=0
  rm -f "$output.json"
  "$binary" sim "../scenarios/$scenario.yaml" --tabs "$SWEEP_TABS" --duration "$DURATION" "$@" \
    "--$flag" "$value" --report "$output.json" >"$output.txt" 2>&1 || status=$?
  echo "$scenario --$flag $value: exit status $status, $(($(date +%s) - started_at)) s"
  [ -s "$output.json" ] || { cat "$output.txt" >&2; exit 1; }
}

for budget in $REQUEST_BUDGETS; do run_simulation blind request-budget "$budget" "$@"; done
for limit in $LINK_LIMITS; do run_simulation peak max-links "$limit" "$@"; done
for count in $TAB_COUNTS; do run_simulation peak tabs "$count" "$@"; done
go run . plot --input "$RESULTS" --output "$PLOTS"
