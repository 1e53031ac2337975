#!/usr/bin/env bash
# Expected: if the HTTPS_PROXY allows CONNECT only to port 443 and answers 403, the worker and the client say that the proxy
# refused.
. "$(dirname "$0")/../cluster.bash"
cat >proxy.py <<PY
import socket, ssl, sys
if tls := sys.argv[1] == "inspect":
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); context.load_cert_chain("fw.pem", "fw.key"); context.set_alpn_protocols(["h2"])
server = socket.create_server(("127.0.0.1", 24100))
while True:
    with server.accept()[0] as c:
        try:
            c.recv(9999); c.sendall(b"HTTP/1.1 200 OK\r\n\r\n" if tls else b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
            if tls: context.wrap_socket(c, server_side=True)
        except OSError: pass
PY
ip addr add 192.0.2.1/32 dev lo; address=192.0.2.1:24000 cluster   # in this namespace only; Go uses no proxy for 127.0.0.1
HOME=$OLD_HOME python3 proxy.py refuse & within 20 bash -c ': </dev/tcp/127.0.0.1/24100' 2>/dev/null || unsure proxy
worker a env HTTPS_PROXY=http://127.0.0.1:24100; HTTPS_PROXY=http://127.0.0.1:24100 ts status --timeout 3s >said 2>&1
grep -qi proxy a.log && grep -qi proxy said && good "both name the proxy" || bad "$(tail -1 a.log; tail -2 said)"
