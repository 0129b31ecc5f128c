#!/usr/bin/env bash
# Builds SeamFS, starts a local cluster, runs and verifies a survey, and removes the cluster.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
seamfs=build/release/bin/seamfs
cluster_directory=$(mktemp -d build/demo.XXXXXX)
trap '$seamfs local down "$cluster_directory"; rm -rf "$cluster_directory"' EXIT

$seamfs local up "$cluster_directory"
$seamfs bench survey "$cluster_directory/client.toml" --writers 40 --readers 4
$seamfs status "$cluster_directory/client.toml" --wait 60
