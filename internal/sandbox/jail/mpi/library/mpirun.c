/* What takes the place of Open MPI's mpirun, if OPEN_MPI is defined, or of MPICH's. It has the jail start the ranks, and waits for them. */
#define _GNU_SOURCE
#include "jail.h"
#include "mpirun.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

/* A flag that is not listed fails the job. Beside each that is ignored is the reason why no result depends on it. */
enum meaning { IGNORED, RANKS, VARIABLE, VARIABLE_OF_ALL, DIRECTORY, READER, VERSION, SETTING, BINDING, MAPPING, UNITS, UNIT_LIST, PROCESSORS_AS_UNITS, HOSTS };

static const struct flag { const char *names; enum meaning meaning; int values; char *implied; } flags[] = {
#ifdef OPEN_MPI
#define NAME "mpirun (Open MPI)"
#define RANK_VARIABLES "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_NODE_RANK", "PMIX_RANK"
#define SIZE_VARIABLES "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE"
	{" n np c ", RANKS, 1}, {" x ", VARIABLE, 1}, {" wdir wd ", DIRECTORY, 1}, {" stdin ", READER, 1}, {" V version ", VERSION},
	{" bind-to ", BINDING, 1}, {" bind-to-core ", BINDING, 0, "core"}, {" bind-to-socket ", BINDING, 0, "socket"},
	{" map-by ", MAPPING, 1}, {" bycore ", MAPPING, 0, "core"}, {" byslot bynode ", MAPPING, 0, "slot"},
	{" cpus-per-proc cpus-per-rank ", UNITS, 1}, {" cpu-set cpu-list ", UNIT_LIST, 1}, {" use-hwthread-cpus ", PROCESSORS_AS_UNITS}, {" H host ", HOSTS, 1},
	{" oversubscribe nooversubscribe allow-run-as-root ", IGNORED}, /* whether it starts at all */
	{" q quiet report-bindings ", IGNORED}, /* its own messages */
	{" rank-by N npernode npersocket hostfile machinefile ", IGNORED, 1}, /* where each rank runs */
	{" mca gmca prtemca pmixmca ", SETTING, 2},
#else
#define NAME "HYDRA (MPICH)"
#define RANK_VARIABLES "PMI_RANK", "MPI_LOCALRANKID"
#define SIZE_VARIABLES "PMI_SIZE", "MPI_LOCALNRANKS"
	{" n np ", RANKS, 1}, {" env ", VARIABLE, 2}, {" genv ", VARIABLE_OF_ALL, 2}, {" wdir ", DIRECTORY, 1}, {" version info ", VERSION},
	{" bind-to ", BINDING, 1},
	{" genvall envall ", IGNORED}, /* what it does anyway */
	{" map-by membind ppn host hosts f hostfile machinefile ", IGNORED, 1}, /* where each rank runs, and has its memory */
	{" launcher bootstrap iface ", IGNORED, 1}, /* how ranks are reached */
#endif
};

/* Colons separate the commands of one world. */
static struct command { int ranks; char *directory, **words; } commands[MAX_RANKS];
static int command_count, world_size, reader;

enum { ALL_COMMANDS = -1 };
static struct variable { int command; char *name, *value; } *variables;
static int variable_count;

/* It aborts, which fails the whole job. The real launcher would have gone on, so a script must not see a status. */
void refuse(const char *format, ...) {
	char message[256];
	va_list arguments;
	va_start(arguments, format);
	vsnprintf(message, sizeof message, format, arguments);
	dprintf(2, "twinstep's mpirun: %s\n", message);
	abort();
}

static const struct flag *flag_named(const char *word) {
	char name[64];
	snprintf(name, sizeof name, " %.60s ", word + (word[1] == '-' ? 2 : 1));
	for (const struct flag *f = flags; f < flags + sizeof flags / sizeof *flags; f++)
		if (strstr(f->names, name)) return f;
	refuse("it does not have the flag %.60s: leave that out", word);
}

static int number_in(const char *flag, const char *text) {
	char *end;
	long n = strtol(text, &end, 10);
	if (end == text || *end || n < 0 || n > MAX_RANKS) refuse("%s takes a number up to %d, and was given \"%.60s\"", flag, MAX_RANKS, text);
	return n;
}

/* Cuts a word at its first equals sign, and returns the rest, or NULL. */
static char *cut(char *word) {
	strsep(&word, "=");
	return word;
}

/* These settings of Open MPI, and all that begin with one of them and an underscore, are ignored. */
static const char *const harmless_settings[] = {
	"btl", "pml", "mtl", "bml", "osc", "coll", "oob", "routed", "shmem", "smsc", "mpool", "rcache", "opal_common", "opal_cuda_support", "mpi_cuda_support", "mpi_leave_pinned", /* how messages travel */
	"io", "fs", "fbtl", "fcoll", "sharedfp", /* which code reads and writes files */
	"hwloc", "rmaps", "ras", "plm", "ess", "pmix", "gds", "psec", "ptl", "orte_rsh_agent", "orte_default_hostfile", "orte_keep_fqdn_hostnames", "orte_tmpdir_base", /* where ranks run, and how they get there */
	"mpi_yield_when_idle", "mpi_paffinity_alone", "mpi_preconnect_mpi", /* speed */
	"mpi_warn_on_fork", "mpi_show", "mpi_abort_print_stack", "opal_warn", "opal_abort_print_stack", "orte_base_help_aggregate", "orte_execute_quiet", /* its own warnings */
	"if", "reachable", "rml", "grpcomm", "opal_net", "opal_leave_pinned", "mpi_preconnect_all", "mpi_add_procs_cutoff", /* networks */
	"memory", "patcher", "allocator", "event", "opal_event_include", "opal_set_max_sys_limits", "topo", "rtc", "regx", "mpi_param_check", /* its own workings */
	"mpi_oversubscribe", "orte_rankfile", "orte_launch_agent", "orte_startup_timeout", "orte_local_tmpdir_base", "orte_remote_tmpdir_base", /* its daemons */
	"mca_base_component", "mca_component", "mca_verbose", /* how it loads its parts */
	NULL,
};

static bool spares_ranks; /* when another exits with a status */
static bool is_off(const char *value) { return value && (!strcmp(value, "0") || strchr("fFnNdD", *value ?: '1')); } /* false, no or disabled */

/* Reports whether the setting is one that we follow. Open MPI also takes each from a variable. */
#define FOLLOWED_SETTINGS(X) \
	X("orte_abort_on_non_zero_status", spares_ranks = is_off(value)) \
	X("hwloc_base_binding_policy", binding.to = value) \
	X("rmaps_base_mapping_policy", binding.map = value) \
	X("hwloc_base_cpu_list", binding.list = value) \
	X("hwloc_base_cpu_set", binding.list = value) \
	X("hwloc_base_use_hwthreads_as_cpus", binding.uses_processors = !is_off(value)) \
	X("hwloc_base_bind_to_core", binding.to = is_off(value) ? binding.to : "core") \
	X("hwloc_base_bind_to_socket", binding.to = is_off(value) ? binding.to : "socket") \
	X("rmaps_base_cpus_per_proc", binding.units_per_rank = atoi(value)) \
	X("rmaps_base_cpus_per_rank", binding.units_per_rank = atoi(value)) \
	X("orte_rankfile", binding.unknown = "a rankfile") \
	X("rmaps_rank_file_path", binding.unknown = "a rankfile") \
	X("rtc", binding.is_off = *value == '^' && strstr(value, "hwloc"))
#define FROM_FLAG(setting, effect) if (!strcmp(name, setting)) return effect, true;
#define FROM_VARIABLE(setting, effect) if ((value = getenv("OMPI_MCA_" setting))) effect;
static bool follow_setting(const char *name, char *value) { FOLLOWED_SETTINGS(FROM_FLAG) return false; }

static void read_variables(void) {
#ifdef OPEN_MPI
	char *value;
	FOLLOWED_SETTINGS(FROM_VARIABLE)
#else
	binding.to = getenv("HYDRA_BINDING");
#endif
}

static void read_setting(const char *flag, const char *name, char *value) {
	if (follow_setting(name, value)) return;
	if (strstr(name, "env")) refuse("it does not have %s %.60s: set variables with -x", flag, name);
	if (strstr(name, "_base_verbose")) return; /* each part has one, for its own log */
	for (const char *const *s = harmless_settings; *s; s++)
		if (!strncmp(name, *s, strlen(*s)) && (name[strlen(*s)] ?: '_') == '_') return;
	refuse("it does not have %s %.60s: leave that out", flag, name);
}

/* Takes a list such as "north:4,south". */
static int slots_in(char *hosts) {
	int slots = 0;
	for (char *host; (host = strsep(&hosts, ","));) slots += strchr(host, ':') ? atoi(strchr(host, ':') + 1) : 1;
	return slots;
}

/* Returns the words that follow the flag and its values. */
static char **read_flag(char **words, struct command *c) {
	char *name = *words++, *values[2] = {cut(name)};
	const struct flag *f = flag_named(name);
	bool sets_variable = f->meaning == VARIABLE || f->meaning == VARIABLE_OF_ALL;
	for (int i = 0; i < f->values; i++) {
		if (!values[i] && !(values[i] = *words++)) refuse("%s needs a value", name);
		if (i == 0 && sets_variable) values[1] = cut(values[0]);
	}
	if (f->meaning == SETTING) read_setting(name, values[0], values[1]);
	if (f->meaning == VERSION) printf("twinstep's stand-in for " NAME "\n"), exit(0);
	if (f->meaning == RANKS) c->ranks = number_in(name, values[0]);
	if (f->meaning == BINDING) binding.to = f->implied ?: values[0];
	if (f->meaning == MAPPING) binding.map = f->implied ?: values[0];
	if (f->meaning == UNITS) binding.units_per_rank = atoi(values[0]);
	if (f->meaning == UNIT_LIST) binding.list = values[0];
	if (f->meaning == PROCESSORS_AS_UNITS) binding.uses_processors = true;
	if (f->meaning == HOSTS) binding.slots += slots_in(values[0]);
	if (f->meaning == DIRECTORY) c->directory = values[0];
	if (f->meaning == READER) reader = strcmp(values[0], "none") ? number_in(name, values[0]) : -1;
	if (sets_variable && values[1]) variables[variable_count++] = (struct variable){f->meaning == VARIABLE ? c - commands : ALL_COMMANDS, values[0], values[1]};
	return words;
}

static void read_commands(char **words) {
	do {
		struct command *c = &commands[command_count++];
		while (*words && **words == '-' && strcmp(*words, "--")) words = read_flag(words, c);
		c->words = words += *words && !strcmp(*words, "--");
		while (*words && strcmp(*words, ":")) words++;
		if (words == c->words) refuse("it was given no command");
		if (c->ranks == 0) refuse("say how many ranks %.100s has, with -np N", *c->words);
		if (*words) *words++ = NULL;
		if ((world_size += c->ranks) + (*words != NULL) > MAX_RANKS) refuse("a job has at most %d ranks", MAX_RANKS);
	} while (*words);
}

static void set_numbers(const char *const names[], int n) {
	char text[16];
	snprintf(text, sizeof text, "%d", n);
	while (*names) setenv(*names++, text, true);
}
#define SET(n, ...) set_numbers((const char *[]){__VA_ARGS__, NULL}, n)

static _Noreturn void become_rank(int rank) {
	struct command *c = commands;
	for (int first = 0; rank >= first + c->ranks; c++) first += c->ranks;
	setpgid(0, 0), syscall(STAGGER_CALL);
	if (rank != reader) close(0), open("/dev/null", O_RDONLY);
	SET(rank, RANK_VARIABLES), SET(world_size, SIZE_VARIABLES), SET(c - commands, COMMAND_NUMBER);
	for (struct variable *v = variables; v < variables + variable_count; v++)
		if (v->command == ALL_COMMANDS) setenv(v->name, v->value, true);
	for (struct variable *v = variables; v < variables + variable_count; v++)
		if (v->command == c - commands) setenv(v->name, v->value, true);
	bind_rank(rank, world_size);
	if (c->directory && chdir(c->directory) < 0) refuse("%.150s: %s", c->directory, strerror(errno));
#ifdef OPEN_MPI
	if (c->directory) setenv("PWD", getcwd(NULL, 0), true);
	execvp(*c->words, c->words);
	if (errno == ENOENT) execv(*c->words, c->words); /* it also looks in the working directory */
#else
	execvp(*c->words, c->words);
#endif
	refuse("%.150s: %s", *c->words, strerror(errno));
}

static pid_t ranks[MAX_RANKS];
static volatile sig_atomic_t aborted;

/* A rank may be a script, so each has a process group, unless it has only just begun. */
static void pass_on(int number) {
	for (int i = 0; i < world_size; i++)
		if (ranks[i] && kill(-ranks[i], number) < 0) kill(ranks[i], number);
}

#ifdef OPEN_MPI
/* It ends its ranks in two steps, a second apart, so that their handlers can save a restart.
 * The real one also waits a second before the first, but in a second of the job's clock a model could run to its end. */
static volatile sig_atomic_t is_ending;
static void end_ranks(int cause) {
	if (!aborted) aborted = is_ending = true, pass_on(SIGTERM), alarm(1);
}

static void on_alarm(int number, siginfo_t *info, void *unused) {
	if (info->si_code != SI_KERNEL) pass_on(number);
	else if (aborted) pass_on(SIGKILL);
	else end_ranks(0);
}

static void catch_signals(void) {
	signal(SIGUSR1, pass_on), signal(SIGUSR2, pass_on), signal(SIGTERM, end_ranks), signal(SIGINT, end_ranks), signal(SIGHUP, end_ranks);
	sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_alarm, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
}
#else
enum { is_ending = false };
static void end_ranks(int cause) { aborted = true, pass_on(SIGKILL); }
static void catch_signals(void) { signal(SIGUSR1, pass_on), signal(SIGALRM, pass_on), signal(SIGTERM, pass_on), signal(SIGINT, pass_on), signal(SIGQUIT, pass_on); }
#endif

/* Returns 0 if no rank has left one. */
static int status_of_abort(void) {
	char path[64];
	unsigned char status = 0;
	snprintf(path, sizeof path, ABORT_FILE, getpid());
	read(open(path, O_RDONLY), &status, 1), unlink(path);
	return status;
}

/* Returns the status of the first rank that fails by itself. MPICH combines the bits of all. */
static int wait_for_ranks(void) {
	int result = 0, status;
	pid_t lanes[MAX_RANKS];
	memcpy(lanes, ranks, sizeof lanes);
	for (int left = world_size; left > 0;) {
		pid_t ended = wait(&status);
		for (int i = 0; i < world_size; i++) {
			if (ranks[i] != ended) continue;
			ranks[i] = 0, left--;
			if (spares_ranks && WIFEXITED(status)) continue;
			if (result == 0) result = WIFEXITED(status) ? WEXITSTATUS(status) : aborted ? 0 : 128 + WTERMSIG(status);
			if (WIFSIGNALED(status) && !aborted) end_ranks(0);
#ifdef OPEN_MPI
			if (status != 0 && !is_ending) is_ending = true, alarm(1); /* it ends the others, but not at once */
#else
			if (WIFEXITED(status) && !aborted) result |= WEXITSTATUS(status);
#endif
		}
	}
	for (int i = 0; aborted && i < world_size; i++) kill(-lanes[i], SIGKILL);
	/* A rank may have left a process behind, and the real launcher waits until nothing can print. */
	for (int i = 0; i < world_size; i++)
		while (!aborted && syscall(PRINTS_CALL, (long)lanes[i]) > 0) usleep(10000);
	return aborted ? status_of_abort() ?: result ?: 1 : result ?: is_ending;
}

/* The real launcher reads its input in order to pass it on. So a loop such as "while read x; do mpirun ...; done <list" loses the rest of its list. */
static void use_up_input(void) {
	struct stat input;
	char unread[4096];
	if (reader < 0 || fstat(0, &input) < 0) return;
	if (S_ISREG(input.st_mode)) lseek(0, 0, SEEK_END);
	for (int left = 16; S_ISFIFO(input.st_mode) && left > 0 && poll(&(struct pollfd){0, POLLIN}, 1, 0) > 0 && read(0, unread, sizeof unread) > 0; left--) {}
}

int main(int count, char **words) {
	variables = calloc(count, sizeof *variables);
	read_variables();
	read_commands(words + 1);
	SET(1, HAS_LAUNCHER), SET(getpid(), LAUNCHER_ID);
	/* The ranks write straight to our streams. If those are files, Fortran would write blocks that end within lines. */
	if (world_size > 1) setenv("GFORTRAN_UNBUFFERED_PRECONNECTED", "y", true);
	signal(SIGCHLD, SIG_DFL), signal(ABORT_SIGNAL, end_ranks), catch_signals();
	/* A rank that has only just begun must die of these, and not run our handlers. */
	sigset_t fatal, before;
	sigemptyset(&fatal), sigaddset(&fatal, SIGTERM), sigaddset(&fatal, SIGINT), sigprocmask(SIG_BLOCK, &fatal, &before);
	int rank = syscall(LAUNCH_CALL, (long)world_size, ranks);
	if (rank < 0) refuse("it runs only in a job");
	if (rank < world_size) signal(SIGTERM, SIG_DFL), signal(SIGINT, SIG_DFL);
	sigprocmask(SIG_SETMASK, &before, NULL);
	if (rank < world_size) become_rank(rank);
	int status = wait_for_ranks();
	use_up_input(), exit(status);
}

/* The C library's own start would need a glibc as new as the one that we build with. */
__asm__(".globl _start\n"
	"_start: mov (%rsp), %edi\n"
	"lea 8(%rsp), %rsi\n"
	"call main");
