package main

import "testing"

// These tests are of what a pack of plain files cannot hold.

func TestADirectoryOfTheLabsKeepsItsMode(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `stat -c '%n %a' . out shared tight plain; echo $1 >out/a$1; mkdir shared/$1; stat -c '%n %a' out shared/*
[ $1 != 1 ] || { chmod 755 tight; rmdir plain; mkdir -m 755 plain; mv moved there; }; stat -c '%n %a' there`)
	d.sh(0, "chmod 750 .; mkdir -m 775 out plain; mkdir -m 2770 shared; mkdir -m 700 tight moved; cp -a . ../native")
	for _, n := range []string{"1", "2", "3"} {
		d.sh(0, "umask 002; "+nightOf(n, "")+" && (cd ../native; ./run.sh "+n+") | diff - n"+n+"/job/stdout")
		if n == "2" {
			d.says(0, nightOf(n, ""), "already has")
			d.sh(0, "chmod 770 out ../native/out")
		}
	}
	d.says(0, "chmod 700 out; "+nightOf("3", ""), "The mode of")
}

func TestAHardLinkIsOneFileInTheNextNightOrTheJobFails(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `case $2 in
link) echo day >restart; ln restart latest;;
look) stat -c %h restart; [ ! restart -ef latest ] || echo same; cat latest;;
add) echo day >>restart;;
read) echo day >>restart; cat latest; rm latest;;
both) echo a >restart; echo b >latest;;
size) echo day >>restart; stat -c %s latest; rm latest;;
count) echo day >>restart; stat -c %h restart latest; [ ! restart -ef latest ] || echo same; rm latest; stat -c %h restart;;
label) chmod u+w restart; chmod 600 latest; touch -d @7 restart; stat -c '%a %Y' restart latest;;
again) echo day >>restart; ln -f restart latest; cat latest;;
replace) echo new >tmp; mv tmp restart; cat latest
esac`)
	d.sh(0, nightOf("1", "")+" link && "+nightOf("2", "")+" look && "+nightOf("3", "")+" look")
	d.has("n2/job/stdout", "2\nsame\nday\n")
	d.has("n3/job/stdout", "2\nsame\nday\n")
	for _, verb := range []string{"add", "read", "both"} {
		d.says(1, compared+verb+" --after n1 -- ./run.sh 2 "+verb, `the hard link "latest"`)
	}
	for verb, want := range map[string]string{"again": "day\nday\n", "replace": "day\n", "size": "8\n", "count": "2\n2\nsame\n1\n", "label": "600 7\n600 7\n"} {
		d.sh(0, compared+verb+" --after n1 -- ./run.sh 2 "+verb)
		d.has(verb+"/job/stdout", want)
	}
	d.says(1, compared+"kept --keep restart -- ./run.sh 1 link && "+compared+"dropped --keep restart --after kept -- ./run.sh 2 both", `the hard link "latest"`)
	d.sh(0, "echo DAY >n1/job/latest; "+compared+"edited --after n1 -- ./run.sh 2 look")
	d.has("edited/job/stdout", "1\nDAY\n")
}

func TestOnlyALibraryThatAJobLooksUpMakesARepeatRunAgain(t *testing.T) {
	d := newDesk(t).staffed()
	if d.start("unshare -rm mount --bind /dev/null /etc/ld.so.cache && PATH=$PATH:/sbin ldconfig -p").status() != 0 {
		t.Skip("it needs ldconfig, and a namespace in which to replace the cache")
	}
	d.sh(0, `echo 'int main() { puts(dlopen("libwanted.so.1", 1) ? "found" : "none"); }' | cc -w -include stdio.h -include dlfcn.h -x c -o asks - -ldl
		for l in unrelated wanted; do mkdir ../$l; echo 'int x;' | cc -shared -Wl,-soname,lib$l.so.1 -x c -o ../$l/lib$l.so.1 - || exit; done`)
	with := func(dirs string) string {
		return `unshare -rm bash -c 'mount -t tmpfs none /var/cache; PATH=$PATH:/sbin ldconfig -X -C $PWD/../cache ` + dirs + ` && mount --bind ../cache /etc/ld.so.cache && ` + execInto + `runs --clean-env -- ./asks'`
	}
	d.runs(1, with(""))
	d.runs(0, with("$PWD/../unrelated"))
	d.runs(1, with("$PWD/../wanted"))
	d.has("runs/job/stdout", "found\n")
}
