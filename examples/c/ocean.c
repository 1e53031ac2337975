/* The ocean model, wrapped in twinstep.h. It gives the same bits as the built-in
 * one, as WebAssembly and as native code.
 *
 * An input is "nx=16 ny=16 seed=7 wind=100". Every float operation is rounded on
 * its own, in the order written, so build it with -ffp-contract=off.
 */
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "twinstep.h"

struct state {
	uint32_t nx, ny, step;
	float wind, x, y, z, energy;
	float field[]; /* h, then u, then v: ny rows of nx each */
};

struct config {
	uint32_t nx, ny, seed, wind;
};

/* The state has nx and ny too, but a state may come from a cheat. */
static struct config config;

/* number reads a label and the number after it, and moves past them. */
static int number(const char **text, const char *label, uint32_t min, uint32_t max, uint32_t *value) {
	size_t length = strlen(label);
	if (strncmp(*text, label, length) != 0 || (*text)[length] < '0' || (*text)[length] > '9')
		return 0;
	char *end;
	unsigned long long n = strtoull(*text + length, &end, 10);
	*text = end;
	*value = (uint32_t)n;
	return min <= n && n <= max;
}

static int parse(const char *input, size_t size, struct config *c) {
	const char *at = input;
	return number(&at, "nx=", 2, 2048, &c->nx) && number(&at, " ny=", 2, 2048, &c->ny) &&
	       number(&at, " seed=", 0, UINT32_MAX, &c->seed) && number(&at, " wind=", 0, 400, &c->wind) &&
	       at == input + size;
}

const char *twinstep_error(void) { return "want 'nx=2..2048 ny=2..2048 seed=N wind=0..400'"; }

size_t twinstep_state_size(const char *input, size_t input_size) {
	struct config c;
	return parse(input, input_size, &c) ? sizeof(struct state) + 3 * sizeof(float) * c.nx * c.ny : 0;
}

/* noise returns the generator's next value, in [-0.5, 0.5). */
static float noise(uint32_t *r) {
	*r = *r * 1664525u + 1013904223u;
	return (float)(*r >> 8) / 16777216.0f - 0.5f;
}

int twinstep_start(void *state, const char *input, size_t input_size) {
	if (!parse(input, input_size, &config))
		return TWINSTEP_FAILED;
	struct state *s = state;
	uint32_t seed = config.seed;
	s->nx = config.nx;
	s->ny = config.ny;
	s->wind = (float)config.wind / 6400.0f;
	s->x = 1.0f + noise(&seed);
	s->y = 1.0f + noise(&seed);
	s->z = 24.0f + noise(&seed);
	for (uint32_t c = 0; c < config.nx * config.ny; c++)
		s->field[c] = noise(&seed) * 0.125f;
	return TWINSTEP_OK;
}

static void move_water(struct state *s) {
	const uint32_t nx = config.nx, ny = config.ny, cells = nx * ny;
	const float keep = 0.9921875f, depth = 0.5f, gravity = 0.25f;
	float *h = s->field, *u = h + cells, *v = u + cells;

	for (uint32_t j = 0, c = 0; j < ny; j++)
		for (uint32_t i = 0; i < nx; i++, c++) {
			float east = i + 1 < nx ? u[c + 1] : 0.0f;
			float north = j + 1 < ny ? v[c + nx] : 0.0f;
			h[c] = h[c] - depth * ((east - u[c]) + (north - v[c]));
		}

	float gust = s->wind * (1.0f + s->x * 0.03125f);
	for (uint32_t j = 0; j < ny; j++) {
		float lat = ((float)j + 0.5f) / (float)ny;
		float f = 0.015625f + 0.03125f * lat;
		float stress = gust * (lat * (1.0f - lat) - 0.125f);
		for (uint32_t i = 1, c = j * nx + 1; i < nx; i++, c++) {
			float north = j + 1 < ny ? v[c + nx - 1] + v[c + nx] : 0.0f;
			float around = (v[c - 1] + v[c]) + north;
			u[c] = ((keep * u[c] + f * around) - gravity * (h[c] - h[c - 1])) + stress;
		}
	}

	for (uint32_t j = 1; j < ny; j++) {
		float f = 0.015625f + 0.03125f * ((float)j / (float)ny);
		for (uint32_t i = 0, c = j * nx; i < nx; i++, c++) {
			float east = i + 1 < nx ? u[c - nx + 1] + u[c + 1] : 0.0f;
			float around = (u[c - nx] + u[c]) + east;
			v[c] = (keep * v[c] - f * around) - gravity * (h[c] - h[c - nx]);
		}
	}
}

static void move_air(struct state *s, float energy) {
	const float dt = 0.00390625f, x = s->x, y = s->y, z = s->z;
	float heat = 28.0f + 8.0f * (energy / (energy + 1.0f));
	s->energy = energy;
	s->x = x + dt * (10.0f * (y - x));
	s->y = y + dt * (x * (heat - z) - y);
	s->z = z + dt * (x * y - 2.625f * z);
	s->step++;
}

/* The energy is the step's one sum whose bits depend on order. */
size_t twinstep_sums_size(void) { return sizeof(float); }

int twinstep_step(void *state, void *sums) {
	struct state *s = state;
	move_water(s);
	float energy = 0.0f;
	for (uint32_t c = 0, cells = config.nx * config.ny; c < cells; c++)
		energy = energy + s->field[c] * s->field[c];
	*(float *)sums = energy;
	move_air(s, energy);
	return TWINSTEP_OK;
}

int twinstep_step_with(void *state, const void *sums) {
	struct state *s = state;
	const float claimed = *(const float *)sums;
	const uint32_t cells = config.nx * config.ny;
	move_water(s);
	move_air(s, claimed);

	/* In any order, n terms of one sign add up to within n * 2^-24 of their sum. */
	double exact = 0;
	for (uint32_t c = 0; c < cells; c++)
		exact += s->field[c] * s->field[c];
	if (!isfinite((float)exact))
		return isfinite(claimed) ? TWINSTEP_IMPLAUSIBLE : TWINSTEP_OK;
	return fabs(claimed - exact) <= cells * 0x1p-24 * exact ? TWINSTEP_OK : TWINSTEP_IMPLAUSIBLE;
}
