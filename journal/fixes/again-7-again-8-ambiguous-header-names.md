# again-7, again-8: a header's name does not show whether it is a credential

**Partly open.** **Found by** the tester of the follow-up fixes (a model).

**How they show.** again-7, a regression of read-11: `X-Api-Market-Key` was taken for an asset, so its value entered the feed id and reached another tab's Worker unmasked. again-8: `X-Key-Currency` is taken for a credential, so tabs with different currencies share a feed, as in 0.4.0.

**Fix.** The word of an asset does not count after a word of a credential, or api, access, sign or login.

**Open.** `X-Payment-Token` can be either. Each of three changes of the word lists has moved the error to other names, so a fix needs a rule that does not rest on names. Masking every header, and giving the core only a digest for the id, would end the leak.

**Tests.** "credentials whose names have the word of an asset" in `testdata/parsing-cases.json`, and the expected failures `again-7` and `again-8`.
