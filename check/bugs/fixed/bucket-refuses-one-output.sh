#!/usr/bin/env bash
# The store refuses for ever to give one output, as when it has noticed rot, and no node has it cached. Its inputs are kept,
# so it must be computed again. With CONTROL=1 the object is rotten instead.
set -u
. check/bugs/preamble/nodes.sh
export HOME=$scratch
ts() { timeout "${limit:-${patience:-60}}" twinstep "$@"; }
workers() {
	for owner in ada bob; do
		ts owner add $owner --slots 2 >$owner.token 2>/dev/null
		twinstep worker --token-file $owner.token --name $owner --data $owner --slots 2 --nice 0 --memory 2GB --disk 2GB >$owner.log 2>&1 &
		pid[$owner]=$!
	done
}
add_model() {
	gcc -O1 -static -o model model.c && ts program add model --jail-only -- ./model 0 >program.log 2>&1 || unsure "cannot add the program"
}
# night BATCH JOBS FIRST_SEED runs jobs whose outputs have 3 MiB each.
night() {
	for seed in $(seq "$3" $(($3 + $2 - 1))); do echo "{\"name\":\"m$seed\",\"program\":\"model\",\"args\":[\"$seed\"]}"; done >"$1.jsonl"
	limit=${limit:-${patience:-90}} ts submit "$1.jsonl" --batch "$1" --wait >"$1.log" 2>&1
}
blobs() { find "n$1/blobs" -path '*/drafts' -prune -o -type f -print 2>/dev/null | wc -l; }
# Three hours pass, as far as the age of the nodes' blobs goes.
age_blobs() { find n?/blobs -type f -exec touch -c -d '3 hours ago' {} + 2>/dev/null; }
# Starts the store of s3.py. Its objects are the files in ./bucket.
bucket() {
	mkdir -p bucket
	python3 s3.py bucket 9000 &
	export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testtest AWS_REGION=us-east-1
	within ${patience:-10} bash -c ': </dev/tcp/127.0.0.1/9000' 2>/dev/null || unsure "the store did not start"
}
objects() { find bucket -type f | wc -l; }
cat >s3.py <<'END'
"""The least of S3 that a node needs: s3.py FOLDER PORT. An object is a file, and is as old as that file."""
import http.server, os, sys, tempfile, time, urllib.parse

root = sys.argv[1]


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def file(self):
        return os.path.join(root, urllib.parse.quote(urllib.parse.unquote(self.path.split("?")[0]).split("/", 2)[2], safe=""))

    def answer(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if os.path.exists("spoil-writes"):
            body = bytes([body[0] ^ 1]) + body[1:]
        if len(body) < int(self.headers["Content-Length"]):
            return self.answer(400, b"<Error><Code>IncompleteBody</Code></Error>")
        with tempfile.NamedTemporaryFile(dir=".", delete=False) as f:  # as in S3, nobody sees a part of an object
            f.write(body)
        os.replace(f.name, self.file())
        self.answer(200)

    def do_DELETE(self):
        if os.path.exists(self.file()):
            os.remove(self.file())
        self.answer(204)

    def do_GET(self):
        query = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query)
        if "list-type" in query:
            listing = "<ListBucketResult><IsTruncated>false</IsTruncated>"
            for key, name in sorted((urllib.parse.unquote(name), name) for name in os.listdir(root)):
                if key.startswith(query.get("prefix", [""])[0]):
                    s = os.stat(os.path.join(root, name))
                    stored = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(s.st_mtime))
                    listing += f"<Contents><Key>{key}</Key><Size>{s.st_size}</Size><LastModified>{stored}</LastModified></Contents>"
            return self.answer(200, (listing + "</ListBucketResult>").encode())
        if not os.path.exists(self.file()):
            return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if os.path.exists("unreadable") and os.path.basename(self.file()) in open("unreadable").read().split():
            return self.answer(403, b"<Error><Code>InvalidObjectState</Code></Error>")
        offset = int(self.headers.get("Range", "bytes=0-")[6:].split("-")[0])
        with open(self.file(), "rb") as f:
            self.answer(206 if offset else 200, f.read()[offset:])


server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), Store)
server.handle_error = lambda *_: None
server.serve_forever()
END
cat >model.c <<'END'
/* Writes 3 MiB that depend on its argument. */
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
	static unsigned long out[3 << 17];
	unsigned long x = argc > 1 ? atol(argv[1]) : 0;
	for (size_t i = 0; i < sizeof out / sizeof *out; i++)
		out[i] = x = x * 6364136223846793005UL + 1442695040888963407UL;
	FILE *f = fopen("out.bin", "wb");
	return !f || fwrite(out, sizeof out, 1, f) != 1 || fclose(f);
}
END
bucket; init 1 --bucket http://127.0.0.1:9000/lab
start_all; add_model; workers; night mon 2 1 || unsure "the batch failed"
object=$(find bucket -size +2M | head -1)
if [ -n "${CONTROL:-}" ]; then printf xxxx | dd of=$object bs=1 seek=1000 conv=notrunc 2>/dev/null; else basename $object >unreadable; fi
rm -f n1/blobs/??/* # as the sweep does after two hours
within ${unhealed:-90} eval 'limit=40 ts results mon --out out >results.log 2>&1' && fine "the output has been computed again"
bug "the output cannot be had, and is not computed again"
