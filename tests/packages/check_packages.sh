#!/usr/bin/env bash
# Runs a survey with each output of scripts/package.sh, and with a pip installation from the
# repository's git URL, outside the checkout.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
cd "$(mktemp -d)"
unset SEAMFS_LIBRARY PYTHONPATH

dpkg --extract "$repository"/build/packages/seamfs_*.deb server
dpkg --extract "$repository"/build/packages/seamfs-client_*.deb client
client_dependencies=$(dpkg --field "$repository"/build/packages/seamfs-client_*.deb Depends)
[[ $client_dependencies == *fuse3* && $client_dependencies != *rocksdb* ]]

server/usr/bin/seamfs local up cluster --servers 4
trap 'server/usr/bin/seamfs local down cluster' EXIT
client/usr/bin/seamfs bench survey cluster/client.toml --bytes 20MB
client/usr/bin/seamfs copy client/usr/share/doc cluster/client.toml:/doc
client/usr/bin/seamfs verify cluster/client.toml:/doc
[[ -f client/usr/lib/systemd/system/seamfs-copy@.service ]]
[[ $(readelf --dynamic client/usr/lib/*/libseamfs.so) != *libcurl* ]]

for requirement in "$repository"/build/packages/*.whl "git+file://$repository"; do
  /usr/bin/python3 -m venv --clear --system-site-packages environment
  environment/bin/pip install --quiet --no-index --no-build-isolation "$requirement"
  environment/bin/python - <<'END'
import os

import seamfs

records = [os.urandom(47008) for _ in range(64)]
with seamfs.Client("cluster/client.toml") as first, seamfs.Client("cluster/client.toml") as second:
    with first.open("survey", "c") as even_file, second.open("survey", "c") as odd_file:
        for index, record in enumerate(records):
            (odd_file if index % 2 else even_file).pwrite(record, index * len(record))
    with first.open("survey") as file:
        assert file.read() == b"".join(records)
END
done
