# again-7, again-8: a header's name does not show whether it is a credential

**Found by** the tester of the follow-up fixes (a model).

**How they showed.** again-7, a regression of read-11: `X-Api-Market-Key` and `X-Payment-Token` were taken for assets, so their values entered the feed id and reached another tab's Worker unmasked. again-8: `X-Key-Currency` and `X-Session-Date` were taken for credentials, so tabs with different values shared a feed, as in 0.4.0.

**Cause.** One guess from the name decided both the id and the mask, so neither of its errors was safe. Each of three changes of the word lists moved the error to other names.

**Fix.** The mask no longer guesses: it hides every header, and gives the core `headersDigest` for the id. A doubtful name can therefore be part of the id, which costs at most requests.
The word of a credential now counts only at the end of a name, or before qualifiers such as `hash` and `v2`. The word of an asset does not count after a word of a credential, or api, access, sign or login.

**Tests.** "a mask hides every header of a public feed" in `js/test/credential-mask.test.ts`, which compares the ids in the built module; `again-8`; and the pairs with "the word of a credential" in `testdata/parsing-cases.json`.

**Cost.** A credential whose name ends with another word, such as `X-Auth-Code`, belongs in `secrets`. The ids of sources that have only plain credentials are those of 0.4.0, and the others still take its stored floor.

**What no rule can fix.** `X-Payment-Token: a` and `X-Payment-Token: b` are the same two declarations whether the values are users or assets. They get two feeds, because the other error is a wrong answer, so such a credential splits the bill (`again-7`).
A name that is only a credential's, such as `X-Token`, has the opposite error (`selecting-fetch`). Putting it into the id would give every program with a key per user a bill per user.

**Not chosen.** Refusing the doubtful names stops a page whose key is the same in all tabs, and leaves `X-Magic` as it is. A value's length does not tell a credential from an address on Solana.
