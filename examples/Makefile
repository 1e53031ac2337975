# `make` builds the examples into build/. On Debian it needs:
#   apt-get install make clang lld wasi-libc libclang-rt-dev-wasm32 gfortran

# Without the second flag, compilers fuse a*b+c wherever the processor allows,
# and then different machines get different bits.
FLAGS = -O2 -ffp-contract=off

all: build/ocean.wasm build/ocean.so build/lorenz96.so

build/%.wasm: c/%.c ../program/twinstep.h | build
	clang --target=wasm32-wasi -mexec-model=reactor $(FLAGS) -s -I../program -o $@ $<

build/%.so: c/%.c ../program/twinstep.h | build
	$(CC) -shared -fPIC $(FLAGS) -I../program -o $@ $<

# Workers need libgfortran, which Debian cannot link into a shared library.
build/%.so: fortran/%.f90 | build
	gfortran -shared -fPIC $(FLAGS) -Jbuild -o $@ $<

build:
	mkdir -p build
