/* Makes the system call for transport.c, and saves calls by reading ahead.
 *
 * A model such as MITgcm sends to all its neighbours, and then receives from each with a call of its own. Once the same sends have twice been followed
 * by the same lone receives, the call that makes those sends also peeks at the messages of the receives. Each is then answered from the copy.
 * ROMS posts its receives first, and then waits for each with a call of its own. Such a receive needs no peek: the first call waits for it too.
 *
 * A wrong guess costs only time: a peek leaves the message in its queue, and is given up at a standstill. The next call drops a message whose copy was used.
 * No rank is expected to send more than we have sent it, or we might wait for a message that follows a long computation. See journal/mpi-library.md. */
#include "library.h"
#include <unistd.h>

enum { MAX_GUESSES = 8, MAX_DROPS = 2 * MAX_GUESSES, HABITS = 61 };
_Static_assert(MAX_DROPS + MAX_GUESSES + 1 <= TRANSFERS_AHEAD, "a call has room for ours");

struct source { int32_t peer, is_short; uint64_t tag; };
struct sequel { int64_t count; struct source sources[MAX_GUESSES]; };

/* A habit is what has followed the calls with one key. The latest call's is being noted. */
static struct habit { uint64_t key; struct sequel sequel; bool is_repeated; } habits[HABITS], *latest;
static struct sequel noted;
static int unanswered[MAX_RANKS]; /* the latest call's sends to each rank, less the receives from it since */

static struct transfer guesses[MAX_GUESSES], drops[MAX_DROPS];
static int guess_count, drop_count;

static const uint64_t EXACT_TAG = ~SYNCHRONOUS_LABEL;

/* Returns the one receive for which a call waits, if it sends nothing. */
static const struct transfer *lone_receive(const struct transfer *t, int count, enum until until) {
	const struct transfer *lone = NULL;
	EACH(count) {
		if (t[i].flags && (lone || t[i].flags != AWAITED || t[i].peer == ANY_PEER || t[i].mask != EXACT_TAG)) return NULL;
		if (t[i].flags) lone = &t[i];
	}
	return until == ALL_FINISHED ? lone : NULL;
}

static void end_habit(void) {
	if (latest) latest->is_repeated = !memcmp(&latest->sequel, &noted, sizeof noted), latest->sequel = noted;
	latest = NULL, noted = (struct sequel){0};
}

static void note(const struct transfer *t) {
	if (!latest || noted.count == MAX_GUESSES || unanswered[t->peer]-- <= 0) return end_habit();
	noted.sources[noted.count++] = (struct source){t->peer, t->size <= PEEK_BYTES, t->tag};
}

/* If it is right, no later call shows that the program has waited for this receive. So it is noted now. */
static bool await_posted(struct source s, struct transfer *t, int count) {
	EACH(count)
		if (!t[i].flags && t[i].peer == s.peer && t[i].tag == s.tag && t[i].mask == EXACT_TAG) return t[i].flags = AWAITED, note(&t[i]), true;
	return false;
}

/* It reports whether it has guessed. A call that waits for no receive gets no guesses, since the program may be about to compute. */
static bool begin_habit(struct transfer *t, int count) {
	static char copies[MAX_GUESSES][PEEK_BYTES];
	uint64_t key = 0, flags = 0;
	memset(unanswered, 0, sizeof unanswered);
	EACH(count) {
		if (t[i].peer == ANY_PEER || t[i].tag & COLLECTIVE_LABEL) return false;
		key = (key * 1000003 + t[i].tag) * MAX_RANKS + t[i].peer + (key >> 40), flags |= t[i].flags & SENDS ?: t[i].flags;
		unanswered[t[i].peer] += t[i].flags & SENDS ? 1 : t[i].flags ? -1 : 0;
	}
	if ((flags & ~FINISHED) != (SENDS | AWAITED)) return false;
	if ((latest = &habits[key % HABITS])->key != key) *latest = (struct habit){key};
	struct sequel sequel = latest->is_repeated ? latest->sequel : (struct sequel){0};
	bool awaits_more = false;
	EACH(sequel.count) {
		struct source s = sequel.sources[i];
		if (await_posted(s, t, count)) awaits_more = true;
		else if (s.is_short) guesses[guess_count++] = (struct transfer){PEEKS | AWAITED, s.peer, s.tag, EXACT_TAG, copies[i], PEEK_BYTES};
	}
	return awaits_more || guess_count > 0;
}

/* There has been no system call since the copy was made, so its message is still the first that matches. That holds only for the first of two guesses that are alike. */
static bool answer_from_copy(struct transfer *t) {
	const struct transfer *copy = NULL;
	EACH(guess_count)
		if (guesses[i].flags & FINISHED && guesses[i].peer == t->peer && (guesses[i].tag & EXACT_TAG) == t->tag) copy = copy ?: &guesses[i], guesses[i].flags = 0;
	if (!copy || copy->moved > PEEK_BYTES || copy->moved > t->size || drop_count == MAX_DROPS) return false;
	drops[drop_count++] = (struct transfer){0, t->peer, t->tag, EXACT_TAG};
	t->flags = FINISHED, t->tag = copy->tag, t->moved = copy->moved;
	memcpy(t->address, copy->address, t->moved);
	return true;
}

long exchange_transfers(struct transfer given[], int count, enum until until, long unasked_tests) {
	static struct transfer all[MAX_TRANSFERS];
	const struct transfer *lone = lone_receive(given, count, until);
	lone ? note(lone) : end_habit();
	if (lone && count == 1 && answer_from_copy(given)) return 0;
	guess_count = 0;
	bool has_guessed = !lone && until == ALL_FINISHED && begin_habit(given, count);

	/* The drops come first, so that no other receive gets their messages, and the guesses last. */
	EACH(drop_count) all[i] = drops[i], all[i].flags = until == ALL_FINISHED ? AWAITED : 0;
	struct transfer *asked = all + drop_count, *guessed = mempcpy(asked, given, count * sizeof *all), *end = mempcpy(guessed, guesses, guess_count * sizeof *all);
	if (has_guessed) *end++ = (struct transfer){FINISHED, .tag = WAKES_RECEIVER};
	long result = syscall(EXCHANGE_CALL, all, end - all, until | unasked_tests << 32 | ASKS_IF_BUSY);
	memcpy(given, asked, count * sizeof *all), memcpy(guesses, guessed, guess_count * sizeof *all);
	drop_count = 0;
	for (struct transfer *t = all; t < asked; t++)
		if (!(t->flags & FINISHED)) drops[drop_count++] = *t;
	return result;
}
