# state-4, state-5: a holder kept less than 96 MiB, in a file of more than twice that

**Found by** the state tester (a model).

**How it showed.** With compressible contents, saving stopped at 63 MiB (state-4). With contents of 500 bytes, `held-1.db` had 229 MiB before the store was full (state-5).

**Causes.** The limit counted a record's deflated form and delta, which are never stored, and not the key, times and descriptor of its entry, which are.
bbolt split each page at half, and a checkpoint was one transaction, which needs a second copy of every page that it changes.

**Fix.** The limit counts the entry: record, descriptor and 192 bytes. Compressed forms get the rest of the 96 MiB and 8 MiB more, and the oldest are dropped first.
Pages are filled, a checkpoint is a series of transactions of 2 MiB with the marker last, and the file grows in steps of 1 MiB.

The file's size in MiB, after a full store had replaced all its versions twice:

| feeds, bytes of content | filled pages, 96 bytes per entry | and short transactions | final |
| --- | --- | --- | --- |
| 11,000, 35 | 247 | 144 | 88 |
| 250, about 1,900 | 243 | 212 | 189 |
| 4,000, about 1,900 | 352 | 196 | 179 |
| 11,000, 4,000 | 238 | 190 | 154 |
| 20, 250,000 | 198 | 190 | 117 |

An entry of just over half a page is the worst case, because a page has at least two. The 192 bytes, of which about 80 are in the entry, keep that case within twice the limit.

**Tests.** `TestCapacityDoesNotDependOnCompressedForms`, `TestHeldDatabaseStaysWithinTwiceTheLimit`.

**Cost.** A store holds about 240,000 versions of 35 bytes, where the limit on records allowed twice as many. It can have 8 MiB more in memory. A checkpoint syncs once for each 2 MiB.
