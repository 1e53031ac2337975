#!/bin/sh
# build.sh DIRECTORY compiles the libraries and the launchers into it. It needs gcc, libopenmpi-dev and libmpich-dev.
# With no C library on the line, no symbol gets a version, so the libraries work with any glibc.
set -eu
out=$(realpath "$1")
cd "$(dirname "$0")"
common="-Os -Wall -Werror -Wno-deprecated-declarations -fPIC -fwrapv -fno-ident -fno-strict-aliasing -fno-stack-protector -U_FORTIFY_SOURCE -s -Wl,--build-id=none"
library="$common -shared -nostdlib -Wl,--hash-style=sysv,-Bsymbolic-functions,-z,relro,-z,now,-z,nodelete,-soname,unnamed"
core="lacks.c handles.c world.c info.c groups.c communicators.c attributes.c grids.c datatypes.c packing.c operations.c"
core="$core transport.c ahead.c requests.c status.c messages.c collectives.c reductions.c files.c views.c windows.c origin.c target.c epochs.c wide.c -lgcc"
headers() { "$1" -show | tr ' ' '\n' | grep '^-I'; }
# shellcheck disable=SC2046,SC2086
{
	gcc $library $(headers mpicc.mpich) -o "$out/mpich.so" $core &
	gcc $library $(headers mpicc.openmpi) -o "$out/openmpi.so" $core
	gcc $library $(headers mpicc.openmpi) -o "$out/openmpi-fortran.so" lacks.c fortran.c
	gcc $library $(headers mpicc.openmpi) -o "$out/empty.so" lacks.c
	gcc $library -o "$out/order.so" order.c
	gcc $common -nostartfiles -DOPEN_MPI -o "$out/mpirun-openmpi" mpirun.c binding.c
	gcc $common -nostartfiles -o "$out/mpirun-mpich" mpirun.c binding.c
	wait $!
}
