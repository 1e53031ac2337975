# shellcheck shell=bash
# The steps of .ci/run and .ci/extra. Each is a function that runs at the top of the repository, and stops at its first failure.

# The one build of the command. Every user can reach its folder.
built=${scratch:?}/twinstep

## Before the lanes

format() {
	local unformatted
	unformatted=$(git ls-files -z '*.go' | xargs -0 gofmt -l)
	[ -z "$unformatted" ] || { echo "not formatted: $unformatted"; return 1; }
	go mod tidy -diff
}

generated_code() {
	go generate ./proto
	git diff --exit-code -- proto
	proto/breaking.sh
}

build() {
	go build ./...
	go build -o "$built" ./cmd/twinstep
}

# Otherwise every lane would compile the same packages at once.
build_for_races() { go build -race ./...; }

# need PACKAGE... installs the Debian packages that are missing.
need() {
	dpkg -s "$@" >/dev/null 2>&1 && return
	as_root apt-get update -qq
	as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$@" >/dev/null
}

packages() {
	need qemu-user make gcc g++ gfortran clang lld wasi-libc libclang-rt-dev-wasm32 libnetcdff-dev libfftw3-double3 \
		libopenmpi-dev openmpi-bin libmpich-dev mpich lammps gromacs cdo python3-numpy \
		chromium openssl python3-xarray python3-netcdf4 python3-matplotlib snakemake jq procps prometheus systemd shellcheck \
		slurmctld slurmd slurm-client munge buildah python3-yaml ca-certificates curl nftables nginx iproute2 strace mypy pyflakes3
	command -v npm >/dev/null || need nodejs npm
}

lint() {
	go vet ./...
	go tool -modfile=tools/go.mod staticcheck ./...
}

lint_scripts() {
	measure/lint.sh
	shellcheck --external-sources .ci/{run,extra,*.sh,hooks/*}
}

## Go's tests, the long ones too

all_tests() { go test -timeout 80m -run . -skip KnownBug "$@"; }

# These start no goroutine outside their tests, or keep every core busy under the race detector. They have steps of their own.
computing='/(protocol/(ledger|schedule|referee|trace)|testbed/(sim|growth))$'

waiting_packages() { go list ./... | grep -Ev "$computing|/cmd/twinstep$|/storage/replica$"; }

# shellcheck disable=SC2046 # a package's name has no space
packages_tests() { all_tests $(waiting_packages) ./internal/storage/replica; }

# shellcheck disable=SC2046
packages_for_races() { all_tests -race $(waiting_packages | grep -Ev '/internal/(coordinator|sandbox|sandbox/jail/whole)$'); }

# Each of these fills a lane by itself.
node_for_races() { all_tests -race ./internal/coordinator; }
sandbox_for_races() { all_tests -race ./internal/sandbox ./internal/sandbox/jail/whole; }

# The detector makes a large write so slow that a busy node takes its own disk for a bad one. So the log's tests run by themselves.
log_for_races() { all_tests -race ./internal/storage/replica; }

log_under_faults() { TWINSTEP_THOROUGH=1 go test -count=1 -run 'ConfirmedWritesSurviveRandomFaults|AFlippedBitInAnyFile' ./internal/storage/replica/...; }

# The built-in model only computes, and under the detector it takes three quarters of some commands' tests. Its own tests watch it, and so do
# a node's. Leave out no package that uses package sync: the detector then reports races that are none. See journal/the-gate.md.
unwatched=-gcflags=./internal/sandbox/builtin/ocean=-race=false

# Its one command packs and loads all libraries of cdo, which takes over two minutes beside a lane full of other tests.
with_cdo=TestAScriptNeedsNoFlagForTheProgramsThatItsTrialNeverReaches
script_with_cdo() { go test -count=1 -run "^$with_cdo\$" ./cmd/twinstep; }

# Most tests of cmd/twinstep wait for a cluster, one after another, so they are dealt out to several processes.
# deal_commands PATTERN [FLAG...] runs those whose names match. With six processes on eight cores, some tests time out.
deal_commands() {
	local hands=3 pattern=$1 names hand dealt=() status=0 tests
	shift
	tests=$(mktemp -d -p "$scratch")/twinstep.test
	chmod 755 "${tests%/*}" # some tests act as another user
	go test "$@" -c -o "$tests" ./cmd/twinstep
	cd cmd/twinstep || return
	names=$("$tests" -test.list "$pattern" | grep -E '^(Test|Fuzz|Example)' | grep -vxE "TestScripts|${except:-}")
	for ((hand = 0; hand < hands; hand++)); do
		"$tests" ${CI_LOGS:+-test.v} -test.paniconexit0 -test.timeout 80m -test.run "^($(sed -n "$((hand + 1))~${hands}p" <<<"$names" | paste -sd'|'))\$" -test.skip KnownBug >"$tests.$hand" 2>&1 &
		dealt+=($!)
	done
	for hand in "${dealt[@]}"; do wait "$hand" || status=$?; done
	cat "$tests".[0-9]
	return $status
}

# Tests' names are sentences, so over half of them begin with "A".
commands_from_a() { except=$with_cdo deal_commands '^TestA'; }
other_commands() { deal_commands '^(Test[^A]|Fuzz|Example)'; }

# The shell sessions at a lab's desk would take a quarter of the whole run under the detector. Here it watches those of
# exec_linux_test.go, and every other test. .ci/extra has it watch the rest. See journal/the-gate.md.
commands_for_races() {
	local files
	mapfile -t files < <(grep -Li desk cmd/twinstep/*_test.go)
	deal_commands "^($(sed -nE 's/^func ((Test|Fuzz|Example)\w*).*/\1/p' "${files[@]}" cmd/twinstep/exec_linux_test.go | paste -sd'|'))\$" -race "$unwatched"
}

scripts() { go test -timeout 80m -run '^TestScripts$' ./cmd/twinstep; }
scripts_for_races() { go test -race "$unwatched" -timeout 80m -run '^TestScripts$' ./cmd/twinstep; }

large_states() { go test ./cmd/twinstep -run LargeStates -state-mib 64; }

## Steps that only compute

rules() { all_tests ./internal/protocol/schedule ./internal/testbed/sim; }

growth_of_work() { all_tests ./internal/testbed/growth; }

proofs_for_races() { all_tests -race ./internal/protocol/{referee,trace}; }

# Their heaps are tiny, so by default the collector keeps most cores waiting.
matrix='^TestThePromisesHoldBetweenAnyTwoCheats$'
ledger_and_proofs() { GOGC=1000 thorough -skip "KnownBug|$matrix" ./internal/protocol/{ledger,referee,trace}; }
every_cheat_against_every_other() { GOGC=1000 thorough -run "$matrix" ./internal/protocol/ledger; }

search_three() { go test -timeout 80m ./internal/protocol/ledger -run Search -search three; }
search_closings() { go test -timeout 80m ./internal/protocol/ledger -run SearchEvery -search closings; }
search_hurried() { go test -timeout 80m ./internal/protocol/ledger -run SearchEvery -search hurried; }
search_parts() { go test -timeout 80m ./internal/protocol/ledger -run SearchEveryOrderOfMoves -search parts; }
search_legs() { go test -timeout 80m ./internal/protocol/ledger -run Search -search legs; }

random_entries() { go test -timeout 80m ./internal/protocol/ledger -run NoOrderOfEntries -entry-seeds 10000; }

simulated_faults() { go test -timeout 80m ./internal/testbed/sim -run NightOfFaults -seeds 10000; }
simulated_neglect() { go test -timeout 80m ./internal/testbed/sim -run NoOperator -unattended 500; }
planted_bugs() { TWINSTEP_THOROUGH=1 go test -timeout 80m ./internal/testbed/sim -run Planted; }

simulated_attacks() {
	# The whole lists take half an hour of one core. This plays each kind of attack, side by side.
	local some='careful-colluders|lying-colluders|give-backs|silence|ladder|hiding-when-drawn|false-failures|blaming-the-program'
	some+='|hogging-at-the-end|just-in-time|late-lies-at-the-end|rush-at-the-start|only-lies|watching-eager|watching-slow'
	some+='|hogging|hogging-many-at-the-end|stretching-deadlines|recalled-in-turn-at-the-end|recalled-again-and-again'
	go test -timeout 80m ./internal/testbed/sim -full -shrink 10 -sieges 500 -nights 2 -run "ThirtyNights|Siege|TwoHostile|DeclaredSizes|\
Scenario|ByATenth/^($some)$|ByVolunteers/^(always|give-backs|ousting).inflated|\
GainLittle/(long-jobs|late-fleet|busy-fleet|volunteers)/watching-eager|NoSizeDeclared/^(hogging|stalling|ousting)$|\
RunsInLegs/^(careful-colluders|lying-colluders|hiding-when-drawn|watching-eager)$"
}

seeds_that_once_failed() {
	go test -timeout 80m ./internal/testbed/sim -full -shrink 10 -seed 3 -run 'ByVolunteers/^ousting|Scenario/^undeclared-night' &
	go test -timeout 80m ./internal/testbed/sim -full -shrink 10 -seed 4 -run 'Scenario/^neglected-night'
	wait $!
}

other_systems_compile() { for os in darwin windows; do GOOS=$os go vet ./...; done; }

# The ocean model's bits, a module's NaNs and the fingerprints of states must be the same on all.
other_processors() {
	GOAMD64=v3 go test ./internal/sandbox/builtin/ocean
	GOARCH=arm64 go test -exec qemu-aarch64 -run BitForBit ./internal/sandbox/builtin/ocean
	GOARCH=arm64 go test -exec qemu-aarch64 ./internal/sandbox/wasm ./internal/protocol/program/fingerprint
}

## Programs in the jail

thorough() { TWINSTEP_THOROUGH=1 go test -count=1 -timeout 80m "$@"; }

examples_without_cgo() { CGO_ENABLED=0 thorough -run 'TestScripts/(examples|exec|native|unmodified)' ./cmd/twinstep; }
bugs_planted_in_the_jail() { thorough -run BugInTheJail ./cmd/twinstep; }
run_in_legs() { thorough -run ARunInLegs ./cmd/twinstep; }
sequences_of_events() { thorough -run AfterAnySequenceOfEvents ./cmd/twinstep; }
pinned_roots() { thorough -run 'Corpus|KeepsChanging|RanksThatPry|BesideASleeper' ./internal/sandbox/jail/whole -must-compare; }
our_mpi() { thorough ./internal/sandbox/jail/mpi && thorough -run OurMPI ./internal/sandbox/jail/whole; }
real_programs() { thorough -run RealPrograms ./cmd/twinstep; }

# These need objdump, a small disk, or huge pages.
special_machines() {
	thorough ./internal/sandbox/jail/image
	if unshare -rm mount -t tmpfs none "$scratch"; then
		thorough -run 'FullDiskStops|NotForBlobs' ./cmd/twinstep
	else
		echo "NOT TESTED: a node on a full disk, because this machine lets us mount no small one"
	fi
	# A kernel may have no huge page to spare, so this one may skip. It says so.
	go test -count=1 -v -run HugePages ./internal/sandbox/jail
}

## Real processes

fixed_bugs() { as_root env TWINSTEP_THOROUGH=1 go test -count=1 -timeout 80m -parallel 7 -run ScriptsOfFixedBugs ./check/bugs; }

# The commands of the README and of getting-started.md, as they are written.
manual() { as_root check/run.sh "$built" "$scratch/manual" readme; }

# Each record is checked against the promises.
staged_faults() {
	as_root check/run.sh "$built" "$scratch/staged" \
		second_lost_disk_empty held_up_write all_disks_old_three lost_output partner_wiped revoked_and_restored_here recalls_shown
}

drill_disputes() { "$built" drill disputes; }
drill_storm() { "$built" drill storm; }
drill_disks() { "$built" drill disks; }
drill_chaos() { "$built" drill chaos; }
drill_usual_timeouts() { "$built" drill disputes --usual-timeouts --jobs 3000; }
drill_herd() { "$built" drill herd --workers 200 --owners 20 --run-time 3s --kill-leader; }
drills_of_stalls() {
	"$built" drill misfits --workers 20 --slots 4 --misfits 10 --watch 2s
	"$built" drill batches --workers 16 --batches 60 --run-time 1s --watch 2s
	"$built" drill recalls --workers 50 --run-time 200ms
}

some_attacks() {
	"$built" drill attack "$@" --run-time 4s --coordinators 1 colluders+inflated roots+inflated silence+inflated backs+inflated \
		creeping+inflated-slots+fresh preparing+inflated-slots+fresh ladder waves false-failures filibustering
}

drill_attack() { some_attacks --untimed; }

smoke_night() { measure/accept smoke --bin "$built"; }

## Other software

# A verifier that others wrote accepts a receipt, and rejects a doctored one.
others_verifier() {
	GOBIN=$scratch/spicy go install filippo.io/torchwood/cmd/spicy@v0.9.0
	PATH=$scratch/spicy:$PATH thorough -run TestScripts/receipts ./cmd/twinstep
}

# Signed URLs, against two real S3 servers and through nginx.
stores() {
	local weed=$scratch/seaweedfs
	micromamba create -q -y -p "$weed" -c conda-forge seaweedfs=4.18 >/dev/null || true # without it, the script says what it leaves out
	as_root env "PATH=$PATH:$weed/bin" PORT=8700 deploy/test/stores.sh
}

faults_round_the_nodes() { as_root env PORT=8750 deploy/test/direct.sh; }
dashboard() { cd internal/coordinator/dashboard/browser && npm ci --no-audit --no-fund && npm test; }
python_client() { cd python && /usr/bin/python3 -m unittest discover tests; }
snakemake_example() { PORT=8800 deploy/test/snakemake.sh; }
service_files() { deploy/check.sh; }
slurm() { as_root deploy/test/slurm.sh; }
s3_server() { as_root env PORT=8850 deploy/test/s3.sh; }
container_image() { as_root env PORT=8900 deploy/test/image.sh; }
api_by_curl() { as_root env PORT=8950 deploy/test/curl.sh; }

## Only in .ci/extra

all_commands_for_races() { deal_commands . -race; }

# The gate lets these wait a quarter of an hour for anything. Here they have the limits of an idle machine, and workers their usual priority.
strict_waits() {
	export TWINSTEP_TEST_STRICT=1
	(deal_commands .)
	scripts
	real_programs
	as_root env TWINSTEP_TEST_STRICT=1 TWINSTEP_THOROUGH=1 go test -count=1 -timeout 80m -parallel 7 -run ScriptsOfFixedBugs ./check/bugs
}

# The ledger and the scheduler start no goroutine. A node's and the commands' tests, which call them from many, have the detector in the gate.
rules_for_races() { go test -race -timeout 80m ./internal/protocol/{ledger,schedule} ./internal/testbed/sim; }

drill_attack_timed() { some_attacks; }

known_bugs() { as_root go test -count=1 -timeout 80m -parallel $((3 + $(nproc) / 8)) -v -run KnownBug ./...; }

open_finds() {
	check/releases.sh "$scratch/releases" || echo "NOT TESTED: those that need an earlier release"
	as_root env "PATH=$PATH:$scratch/releases" TWINSTEP_THOROUGH=1 go test -count=1 -timeout 80m -parallel $((2 + $(nproc) / 2)) -v \
		-run KnownBugFinds ./check/bugs
}
