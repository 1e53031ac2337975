#!/bin/bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# The folder has a link to the project that holds it. A file behind that link fits the glob. CONTROL=1: the project is beside the folder.
. "$here/common.bash"
mount -t tmpfs none /mnt && mkdir -p /mnt/project/{data,run} /mnt/run || unsure "no mount"
echo private >/mnt/project/data/patients.csv
cd /mnt/project/run; [ -z "$control" ] || cd /mnt/run
ln -s /mnt/project top; echo private >local.csv
model '[ ! -e top/data/patients.csv ] || read w <top/data/patients.csv; echo $2'
night 1 --hide '*.csv'; refusal patients.csv
grep -q 'B  /mnt/project/data/patients.csv' "$log" && bad "exit 0, and workers were sent patients.csv"; good "it stayed at home"
