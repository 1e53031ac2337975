# Checking the CA's pin from Python

A token holds the digest of the CA's key. Python has no callback during a handshake, and shows the chain only from 3.13 on.

| option | |
| --- | --- |
| Take the chain from a private attribute | It works on today's versions only. |
| Check the ECDSA signature in Python | Our own cryptography, for no gain. |
| Put the whole CA in the token | Tokens five times as long, for everyone. |
| **Fetch `/ca.pem` unchecked, compare its key with the pin, and then dial again with it as the only root** | Chosen (712cc13). One more handshake for each node. |

Two traps. OpenSSL trusts every certificate in what it is given, so an impostor could append its own to the real CA. And the
same CA certifies workers. The tests play five impostors, and one real node to show that they would notice the secret.

The first upload asked with `HEAD` and then sent the blob. A test with a reader's token spent a minute on "EOF occurred in
violation of protocol": the node had refused and hung up while Python was still writing. It now asks with an empty `PUT`,
which hears the refusal and gets resumption as well.
