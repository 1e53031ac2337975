/* The one order in which the values of ranks are combined, by every reduction and for every element.
 *
 * Neighbours are combined in pairs, then pairs of those, and so on: (a + b) + (c + d). If the number of ranks is no power of two, the first
 * ranks are paired beforehand, until it is: ((a + b) + (c + d)) + (e + f). That is how Open MPI and MPICH do a short MPI_Allreduce.
 * The lower rank is always on the left, so an operation need not commute. */

/* Each step makes values[right] = values[left] + values[right]. There is one fewer than there are ranks, and the last rank gets the result. */
struct step { int left, right; };

static inline void plan_tree(int ranks, struct step steps[]) {
	int leaves = 1 << (31 - __builtin_clz(ranks)), pairs = ranks - leaves, holder[leaves];
	for (int leaf = 0; leaf < leaves; leaf++) {
		holder[leaf] = leaf < pairs ? 2 * leaf + 1 : leaf + pairs;
		if (leaf < pairs) *steps++ = (struct step){2 * leaf, 2 * leaf + 1};
	}
	for (int width = 1; width < leaves; width *= 2)
		for (int leaf = 2 * width - 1; leaf < leaves; leaf += 2 * width) *steps++ = (struct step){holder[leaf - width], holder[leaf]};
}
