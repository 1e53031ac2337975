#!/usr/bin/env bash
set -u
. check/bugs/preamble/nodes.sh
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
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testtest AWS_REGION=us-east-1
bucket() { mkdir -p bucket; python3 s3.py bucket 9000 & pid[s3]=$!; within ${patience:-10} bash -c ': </dev/tcp/127.0.0.1/9000' 2>/dev/null || unsure "no store"; }
newcomer() { rm -rf "$XDG_STATE_HOME"; }
# Old images of whole machines start while the bucket is down, and are asked for more writes than they lack. They are down when it comes back. CONTROL=1: they are up. NODES=3 has three.
bucket; init "${NODES:-1}" --bucket http://127.0.0.1:9000/lab; all=$(seq "$nodes"); start_all; write mon || unsure "no write"
sleep 1; stop $all; mkdir image; cp -a keys n? image
start_all; write tue || unsure "no write"; sleep 8; stop $all; crash s3
# Each write is tried for longer than a node waits for its workers and then for the bucket.
ask_images() {
	local asking=()
	newcomer; rm n?.log; for n in $all; do start "$n"; done
	within ${patience:-60} grep -qs 'ready to serve' n1.log || unsure "the images did not start"
	for i in $(seq "${WRITES:-20}"); do limit=30 write "wed$i" & asking+=($!); done
	for p in "${asking[@]}"; do wait "$p" && bug "the images confirm a write while the bucket is down"; done
}
mv keys sealed; rm -r n?; cp -a image/* .; ask_images
# A snapshot of the machines' memory keeps their seals. Then the writes take effect, and the old log overtakes the bucket's note.
stop $all; rm -r keys; mv sealed keys; for note in keys/*.note; do cat "image/$note" >"$note"; done; ask_images
# A token has two turns for submissions, and each waits for the bucket. So some of those writes have not had one yet.
has_all_writes() {
	local logged i missing=0
	logged=$(ts status 2>/dev/null)
	for i in $(seq "${WRITES:-20}"); do
		grep -qw "wed$i" <<<"$logged" && continue
		missing=1; limit=1 write "wed$i" && bug "the images confirm a write while the bucket is down"
	done
	return $missing
}
within ${patience:-120} has_all_writes || unsure "the old log has not grown"
newcomer
if [ -n "${CONTROL:-}" ]; then bucket; else stop $all; bucket; for n in $all; do start "$n"; done; fi
caught() { grep -q 'old cop' n?.log || ts cluster status 2>&1 | grep -q 'disks are old'; }
limit=5 within 40 caught && fine "the bucket has shown that the disks are old"
write thu && ! ts status tue >/dev/null 2>&1 && bug "the cluster serves without tue, though its bucket had a note of that"
unsure "no write"
