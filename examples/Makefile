# `make` builds the examples into build/. On Debian it needs:
#   apt-get install make clang lld wasi-libc libclang-rt-dev-wasm32 gfortran

# Without the second flag, compilers fuse a*b+c wherever the processor allows,
# and then different machines get different bits.
FLAGS = -O2 -ffp-contract=off

BUILD = build

all: $(BUILD)/ocean.wasm $(BUILD)/ocean.so $(BUILD)/lorenz96.so

$(BUILD)/%.wasm: c/%.c ../program/twinstep.h | $(BUILD)
	clang --target=wasm32-wasi -mexec-model=reactor $(FLAGS) -s -I../program -o $@ $<

$(BUILD)/%.so: c/%.c ../program/twinstep.h | $(BUILD)
	$(CC) -shared -fPIC $(FLAGS) -I../program -o $@ $<

# Workers need libgfortran, which Debian cannot link into a shared library.
$(BUILD)/%.so: fortran/%.f90 | $(BUILD)
	gfortran -shared -fPIC $(FLAGS) -J$(BUILD) -o $@ $<

$(BUILD):
	mkdir -p $(BUILD)
