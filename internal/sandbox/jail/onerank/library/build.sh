#!/bin/sh
# build.sh DIRECTORY compiles the three libraries into it. It needs gcc, libopenmpi-dev and libmpich-dev.
# With no C library on the line, no symbol gets a version, so the libraries work with any glibc.
set -eu
out=$(realpath "$1")
cd "$(dirname "$0")"
flags="-Os -Wall -Werror -Wno-deprecated-declarations -fPIC -fno-ident -fno-strict-aliasing -fno-stack-protector -U_FORTIFY_SOURCE -shared -nostdlib -s"
flags="$flags -Wl,--build-id=none,--hash-style=sysv,-Bsymbolic-functions,-z,relro,-z,now,-soname,unnamed"
core="lacks.c world.c communicators.c datatypes.c messages.c files.c"
headers() { "$1" -show | tr ' ' '\n' | grep '^-I'; }
# shellcheck disable=SC2046,SC2086
{
	gcc $flags $(headers mpicc.openmpi) -o "$out/openmpi.so" $core
	gcc $flags $(headers mpicc.openmpi) -o "$out/openmpi-fortran.so" lacks.c fortran.c
	gcc $flags $(headers mpicc.mpich) -o "$out/mpich.so" $core
}
