# `make` builds the examples into build/. On Debian it needs:
#   apt-get install make clang lld wasi-libc libclang-rt-dev-wasm32 gfortran libnetcdff-dev

# Without the second flag, compilers fuse a*b+c wherever the processor allows,
# and then different machines get different bits.
FLAGS = -O2 -ffp-contract=off

BUILD = build

all: $(BUILD)/ocean.wasm $(BUILD)/ocean $(BUILD)/lorenz96 $(BUILD)/ebm

$(BUILD)/%.wasm: c/%.c ../program/twinstep.h | $(BUILD)
	clang --target=wasm32-wasi -mexec-model=reactor $(FLAGS) -s -I../program -o $@ $<

$(BUILD)/%: c/%.c $(BUILD)/twinstep.o
	$(CC) -static $(FLAGS) -I../program -o $@ $^

$(BUILD)/%: fortran/%.f90 $(BUILD)/twinstep.o
	gfortran -static $(FLAGS) -J$(BUILD) -o $@ $^

# This one knows nothing of twinstep, and is built as it would be anywhere.
$(BUILD)/ebm: fortran/ebm.f fortran/ebm.inc | $(BUILD)
	gfortran -O2 -I/usr/include -o $@ $< -lnetcdff

$(BUILD)/twinstep.o: ../program/twinstep.c ../program/twinstep.h | $(BUILD)
	$(CC) -O2 -c -o $@ $<

$(BUILD):
	mkdir -p $(BUILD)
