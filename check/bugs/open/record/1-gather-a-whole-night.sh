#!/bin/bash
# One job gathers 14,000 files with long names: 40 from each of 350 members. The stated limit is 65,536. One file with a
# short name from each of 40,000 members fails alike, but takes five minutes to stage. CONTROL=1 gathers 7,000.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
each=40; [ "${CONTROL:-}" != 1 ] || each=20
stem=CMIP6.ScenarioMIP.NCC.NorESM2-LM.ssp585.r1i1p1f1.Oday.tos.gn.v20270109.sea_surface_temperature_north_atlantic_daily_mean_
cat >m.c <<END
#include <stdio.h>
int main(int argc, char **argv) {
	for (int day = 1; day <= 40; day++) {
		char name[200];
		sprintf(name, "$stem%02d.nc", day);
		FILE *out = fopen(name, "w");
		fprintf(out, "%s %d\n", argv[1], day), fclose(out);
	}
}
END
gcc -O2 -static -o m m.c || unsure gcc
cluster; flags="--nice 0"; worker a; worker b; online a b || unsure workers
ts program add m --memory-mib 16 --disk-mib 1 -- ./m 1 >add.log 2>&1 || unsure "$(cat add.log)"
seq -w 1 350 | sed 's/.*/{"name":"member-&","program":"m","args":["&"]}/' >night.jsonl
limit=110 ts submit night.jsonl --batch night-2027-01-09 --both-at-once --wait >night.log 2>&1 || unsure "the night did not end: $(tail -1 night.log)"
files=$(seq -w 1 $each | sed 's|.*|{"output_of":"night-2027-01-09/*","from":"'$stem'&.nc"}|' | paste -sd,)
echo "{\"name\":\"mean\",\"program\":\"m\",\"args\":[\"mean\"],\"files\":[$files]}" >mean.jsonl
limit=180 ts submit mean.jsonl --batch mean --timeout 2s >mean.log 2>&1; status=$?
[ $status != 0 ] || good "the job that gathers $((350 * each)) files was submitted"
[ $status != 124 ] && led || unsure "status $status: $(tail -2 mean.log)"
bad "a job cannot gather $((350 * each)) files; submit exits $status: $(grep twinstep: mean.log)"
