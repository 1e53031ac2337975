# The modules are committed, so that the tests need only Go. `make` rebuilds them.
WASM = clang --target=wasm32-wasi -mexec-model=reactor -O2 -ffp-contract=off -s -I../../../../program

all: ocean.wasm rogue.wasm nan.wasm $(patsubst %,nosy-%.wasm,FILES SOCKETS CLOCK RANDOMNESS)

ocean.wasm: ../../../../examples/c/ocean.c
	$(WASM) -o $@ $<
rogue.wasm: rogue.c
	$(WASM) -o $@ $<
nan.wasm: nan.c
	$(WASM) -msimd128 -o $@ $<
nosy-%.wasm: nosy.c
	$(WASM) -DWANT=$* -o $@ $<
