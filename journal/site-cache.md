# A site's cache is nginx, and a blob's path is its secret

Each worker fetched each input over its site's link. With `deploy/nginx/cache.conf`, 40 workers that ask together cause one fetch: the test allows 1% over the blob's size, with a bucket,
without one, and with one that the cache cannot reach. The options were compared by argument, and only the last was built.

| how the cache knows who may read | why not |
| --- | --- |
| A cache of our own, enrolled like a worker. | It is a new server for sites to trust and for us to keep. |
| nginx asks a node about each request. | 30,000 workers and 1,000 pieces make 30 million requests. |
| nginx keys on the bucket's signed URL. | URLs would have to stay the same for hours, and there are none without a bucket. |
| **The path is an HMAC of the digest. On a miss, the node checks the worker's ticket.** | Whoever knew a path keeps it after a revocation. They could have kept the bytes too. |

A digest is no secret, since receipts print it. The node checks that the path is that of the ticket's blob, so no worker can put one blob under another's name.

- nginx cuts the ranges itself, into slices of 1 MiB. If it keyed on the worker's ranges, one worker could flush it with odd ones.
- A node answers a miss with a redirect to the bucket, which a second server in the same file follows.
- A worker that waits for another's fetch hears nothing, for as long as the site's link needs. So it asks the cache every two seconds whether it is alive. It waits 160 s for one that is ([at first ten minutes](bugs/b2-bytes-8-cache-hangs-on-one-slice.md)), and 20 s for one that is frozen.
- nginx checks one name for all of its upstream servers, so every node's certificate now has `node.twinstep.invalid` too.

The path is the same for two labs that have the same file. So a lab with a worker at the site could tell by timing that somebody has used a file which it has itself.
