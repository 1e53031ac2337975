#!/bin/bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
# docs/recovery.md: "Tokens that were revoked after the backup stay revoked" (P174). The machines of site a are switched off, and the backup is
# restored at site b. There an owner is readmitted, and later revoked. Site b is lost, and a colleague restores the same file at
# site a, by the manual. CONTROL=1 makes that last restore on new machines.
restore() { rm -rf n?; as $1 ts restore night.tar --replace --data n1 >restored 2>&1 || unsure "restore: $(cat restored)"; start_all; }
init 3; cp -a keys fresh; start_all
write mallory && ts backup night.tar >/dev/null || unsure "no backup"
sleep 2; stop $all; mv keys site-a; cp -a fresh keys
restore anna; within 60 grep -q 'every token has ended' n1.log || unsure "the tokens did not end at site b"
anna() { TWINSTEP_TOKEN=$(cat n1/operator.token) as anna ts "$@"; }
works() { limit=30 as mallory$1 ts accounts --token-file mallory.token >said 2>&1; }
anna owner readmit --all >/dev/null && works 1 && anna token revoke --owner mallory >/dev/null && ! works 2 || unsure "no revocation: $(cat said)"
stop $all; rm -r keys; if [ -n "${CONTROL:-}" ]; then cp -a fresh keys; else mv site-a keys; fi
restore ben
works 3 || good "the token is refused: $(cat said)"
worker mallory; patience= online mallory && bad "the revoked token reads its account, and has enrolled a worker"
bad "the revoked token reads its account"
