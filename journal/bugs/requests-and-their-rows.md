# A row did not say enough about the requests in it

| Bug | Cause | Fix |
|---|---|---|
| A request that named a hash opened the file | The connector may read every table, so each of its references counted | The catalog notes a request's reference that does not count. Until it does, the connector's count only for a type and id that has the file by right. Escapes are undone first, as `jsonb` does |
| A restored cluster's rows lacked applied requests | A request that had ended was never shown again | A change of epoch shows again those whose marks cannot have expired |
| A copy of a store showed a request twice | Copies share a stream, so the highest number did not stand for all lower ones | Marks go by the opening of the store |

Making a request wait for its file would hold a tablet's later work until it has Wi-Fi. A new stream for a copy that is found out would miss the requests that it had queued before.

**Wrong guess:** that showing requests again was enough. A created record that the restore took away was never redrawn, since nothing lay over it at that moment.
[What is still open](../postgres-requests.md#open) includes two narrower ways to a file.
