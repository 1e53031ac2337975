#!/usr/bin/env bash
# Runs the tests of signed URLs against two real S3 servers, and through nginx. versitygw also gets a
# versioned bucket and a locked one. SeaweedFS obeys headers that were not signed, so it must be given no signed writes.
# It needs Debian's curl and nginx, and for SeaweedFS its `weed` on the PATH.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"

GOBIN=$work/bin go install github.com/versity/versitygw/cmd/versitygw@v1.8.0
package=$repository/internal/storage/blob/direct
go test -C "$package" -c -o "$work/bin/direct.test"
secret=testtesttest # as in those tests
versity=http://127.0.0.1:$port seaweed=http://127.0.0.1:$((port + 1))

mkdir store metadata versions weed
versitygw --port "${versity#*//}" --access test --secret $secret --quiet \
	posix --sidecar "$work/metadata" --versioning-dir "$work/versions" "$work/store" >versitygw.log 2>&1 &

put() {
	curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user test:$secret --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --request PUT "$@"
}
# against BUCKET ABILITIES [FLAG...]
against() { (cd "$package" && TWINSTEP_THOROUGH=1 direct.test -test.timeout 5m -store "$1" -abilities "$2" "${@:3}"); }

eventually put "$versity/plain"
put "$versity/versioned"
put "$versity/versioned?versioning=" --data '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>'
put "$versity/locked" --header 'x-amz-bucket-object-lock-enabled: true'

against "$versity/plain" 'true true true false false' &
plain=$!
against "$versity/versioned" 'true true true true false' -test.run 'Probe|AnyStore|InVain'
left=$(find store/versioned versions -type f -size +100k | wc -l)
((left == 2)) || fail "the versioned bucket has $left objects, for two blobs"
against "$versity/locked" 'true false false true true' -test.run 'Probe|AnyStore'
if command -v weed >/dev/null; then
	echo '{"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "'$secret'"}], "actions": ["Admin"]}]}' >weed.json
	# By default its ports for gRPC would be among those that other tests draw.
	weed server -dir weed -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.peers none -master.telemetry=false -master.volumeSizeLimitMB 100 -volume.max 20 \
		-master.port $((port + 2)) -volume.port $((port + 3)) -filer.port $((port + 4)) -volume.minFreeSpace 0 \
		-s3.port.grpc $((port + 5)) -master.port.grpc $((port + 6)) -volume.port.grpc $((port + 7)) -filer.port.grpc $((port + 8)) \
		-s3 -s3.port $((port + 1)) -s3.port.iceberg 0 -s3.config weed.json >weed.log 2>&1 &
	eventually put "$seaweed/plain"
	against "$seaweed/plain" 'true false false false false' -test.run 'Probe|AnyStore|Forty|LearnsItsPlaces'
else
	echo "NOT TESTED: SeaweedFS, because it is not installed"
fi
wait $plain
