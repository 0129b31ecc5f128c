#!/usr/bin/env bash
# Fails unless seeds give the same events in different processes, batches and trace modes.
set -euo pipefail
simulator=$1

diff <("$simulator" --seeds 1..60 --jobs 1 --coverage) <("$simulator" --seeds 1..60 --jobs 2 --coverage)
for seed in 1 2 3; do
  cmp <("$simulator" --seed $seed --trace) <("$simulator" --seed $seed --trace)
  diff <("$simulator" --seed $seed) <("$simulator" --seed $seed --trace | tail -n 1)
done
