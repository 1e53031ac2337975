#!/bin/bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Night 1 leaves STOP. The lab removes it before night 3, later archives night 1's folder whole, and repeats night 3. CONTROL=1: it archives nothing.
. "$here/common.bash"
model 'n=0; [ ! -e restart ] || read n <restart; if [ -e STOP ]; then echo stopped; else n=$((n + $2)); echo ran; fi; echo $n >restart; [ $1 != 1 ] || echo x >STOP'
sound 1; sound 2; rm -f n[12]/*/STOP; sound 3
[ "$(cat n3/2/stdout)" = ran ] || unsure "night 3 said $(cat n3/2/stdout)"
[ -n "$control" ] || mv n1 ../archive
night 3; cat "$log"; refusal STOP
expect n3/2/stdout ran
