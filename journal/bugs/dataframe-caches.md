# A cached DataFrame failed, lost its rows, or committed twice during an upgrade

Found by a model that did not write the code (t-clients-1 to 3 and 9, t-operator-2, t-operator-3), before any release stored such rows.

| Symptom | Cause | Fix |
|---|---|---|
| During an upgrade, an append of a cached DataFrame committed twice | The job that fills a cache has its reader's plan, which an old driver runs | Nothing is stored below feature level 9 |
| During an upgrade, checkpoints failed | Each release accepted only its own table prefix | Both are accepted, and the old one is written below level 9 |
| A cached reader with several options was "not found" | Its name digested a map in the order of serialization | The entries are sorted |
| `unpersist()` of a table ended the caches that read it | It cascaded like `UNCACHE TABLE` | Only that statement cascades |
| Registering an equal view, a pivot without values, or a new or moved file bypassed the cache | The name had plan ids and current pivot values, and each reader bound the source again | Plan ids count only where rows depend on them. Pivots and listings are recorded. A missing path falls back to the stored columns |
| A cache missed another thread's write for good | A request's second storing job joined its first, and a refresh did not wait for a running one | Each job has its own id, and a refresh takes the lock |
| A write that was repeated after a crash filled its cache again | Its own effect on the caches had been replicated before its job | The session records that effect, and a copy of the request first reverts it |
| A failed cache failed an unrelated write | Each job named all caches | It names only the stored ones |

- Open: The session knows a cached DataFrame only by a digest, so each write is also recorded in every cache, and hundreds of caches make a session slow.
- Cost: A request that is sent again may fill a cache a second time.
- Test: `ConnectSessionTest` and `test_caches.py`. The two cases with threads have no test in the project.
