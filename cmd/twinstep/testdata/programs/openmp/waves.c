/* Waves cross a pond, on four threads. Its one argument is the number of time steps. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { SIDE = 600 };
static double height[SIDE][SIDE], speed[SIDE][SIDE];

int main(int argc, char **argv) {
	for (int i = 1; i < SIDE - 1; i++)
		for (int j = 1; j < SIDE - 1; j++) height[i][j] = exp(-0.01 * ((i - 200) * (i - 200) + (j - 250) * (j - 250)));
	for (int step = 0, steps = atoi(argv[1]); step < steps; step++) {
		double highest = 0;
#pragma omp parallel num_threads(4)
		{
#pragma omp for
			for (int i = 1; i < SIDE - 1; i++)
				for (int j = 1; j < SIDE - 1; j++)
					speed[i][j] += 0.2 * (height[i - 1][j] + height[i + 1][j] + height[i][j - 1] + height[i][j + 1] - 4 * height[i][j]);
#pragma omp for reduction(max : highest)
			for (int i = 1; i < SIDE - 1; i++)
				for (int j = 1; j < SIDE - 1; j++) highest = fmax(highest, height[i][j] += speed[i][j]);
		}
		if (step % 100 == 0) printf("%d %.17g\n", step, highest);
	}
	FILE *file = fopen("height.bin", "w");
	return fwrite(height, sizeof height, 1, file) != 1 || fclose(file);
}
