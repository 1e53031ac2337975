#!/usr/bin/env bash
# In a German locale, member 2 of a Perl model sorts three words.
. check/bugs/preamble/lab.sh
ts() { env -i LANG=de_DE.UTF-8 PATH="$PATH" HOME="$HOME" XDG_STATE_HOME="$XDG_STATE_HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" timeout -s KILL ${patience:-240} twinstep "$@" </dev/null >"$scratch/log" 2>&1; }
cp -r /usr/lib/locale "$scratch/locale" && localedef -i de_DE -f UTF-8 "$scratch/locale/de_DE.utf8" && mount --bind "$scratch/locale" /usr/lib/locale || exit 2
cat >model <<'END'
#!/usr/bin/perl
use locale;
print join(",", sort qw(a B c)), "\n" if $ARGV[0] == 2;
END
chmod +x model
ts exec --jail-only --out "$scratch/runs" -- ./model '{1..2}' || unsure "exec failed"
got=$(cat "$scratch/runs/2/stdout") want=$(env -i LANG=de_DE.UTF-8 ./model 2)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
