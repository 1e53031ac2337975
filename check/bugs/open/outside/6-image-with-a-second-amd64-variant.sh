#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Expected: --image takes an archive that has the whole image for linux/amd64, though its index also lists linux/amd64/v2, which was not
# pulled. CONTROL=1 lists only linux/arm64 beside it.
echo '#include <stdio.h>
int main(int c, char **v) { puts(v[1]); }' | cc -xc -static -o model - || unsure cc
HOME=$OLD_HOME PYTHONPATH=$here python3 -B - <<'PY' || unsure "no archive"
import image, os
others = [{"os": "linux", "architecture": "arm64", "variant": "v8"}]
if not os.getenv("CONTROL"): others.append({"os": "linux", "architecture": "amd64", "variant": "v2"})
image.write("image.tar", [[("model", 0o755, open("model", "rb").read())]], not_pulled=others)
PY
mkdir lab; cd lab
ts exec --image ../image.tar --out runs -- /model '{1..2}' </dev/null >../said 2>&1 && [ "$(cat runs/2/stdout)" = 2 ] && good "it ran"
grep -q 'lacks its part' ../said || unsure "$(tail -3 ../said)"
bad "a sound archive is refused: $(tail -1 ../said)"
