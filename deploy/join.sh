#!/bin/sh
# Makes this Linux machine a worker, now and at every boot. Run it from an unpacked
# release. Running it again upgrades the worker, and replaces its token and flags.
#
#   sudo ./join.sh TOKEN-FILE [FLAG...]
set -eu
here=$(dirname "$0")

fail() { echo "join.sh: $1" >&2; exit 2; }
[ $# -ge 1 ] || fail "usage: sudo $0 TOKEN-FILE [FLAG...], with the flags of \`twinstep worker\`"
[ "$(id -u)" = 0 ] || fail "it installs a service, so run it with sudo"
[ -x "$here/twinstep" ] || fail "there is no twinstep beside this script; deploy/release.sh packs them together"
command -v systemctl >/dev/null || fail "this machine has no systemd; run \`twinstep worker\` in some other way"
token=$(cat "$1")
case $token in twinstep1_*) ;; *) fail "$1 holds no token; ask the operator for the output of \`twinstep owner add\`" ;; esac
shift
for flag; do
	case $flag in '' | *[[:space:]\\\"\']*) fail "systemd would not pass on '$flag' as it is; use no space, quote or backslash, and write an empty value as --flag=" ;; esac
done
"$here/twinstep" worker "$@" --help >/dev/null || fail "nothing was installed"

install -m 755 "$here/twinstep" /usr/local/bin/twinstep
install -m 644 "$here/systemd/twinstep-worker.service" /etc/systemd/system/
umask 077
mkdir -p /etc/twinstep
echo "$token" >/etc/twinstep/join.token
touch /etc/twinstep/worker.env # other lines, such as HTTPS_PROXY, stay
sed -i '/^FLAGS=/d; /^$/d' /etc/twinstep/worker.env
printf '\nFLAGS=%s\n' "$*" >>/etc/twinstep/worker.env

systemctl daemon-reload
systemctl enable twinstep-worker
systemctl restart twinstep-worker
echo "The worker has started. \`journalctl -fu twinstep-worker\` shows whether the cluster has taken it."
