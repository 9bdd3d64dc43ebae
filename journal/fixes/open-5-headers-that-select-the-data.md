# open-5: tabs whose headers selected the data shared one feed

**Found by** the review of the documents, which only warned of it.

**How it showed.** Two declarations that differed in a header such as `X-Currency` had one id, and each showed the other's content as `live`.

**Cause.** No header was part of the id, because headers also carry credentials.

**Fix.** A public source's headers are part of its id, except those whose name says that they identify the caller, those with a placeholder
of `secrets`, and a few that change no response. Declarations with only such headers keep their ids. A feed whose id has changed takes the
version that was stored under the earlier id as its floor, without its content. In Go that needs equal credentials; with others the feed
starts in a later epoch. Another tab's Worker gets a digest of those headers (again-7).

**Test.** The header pairs of `testdata/parsing-cases.json`, for Go and TypeScript, `js/test/selecting-headers.test.ts` and
`TestFloorOutlastsTheAdditionOfHeadersToTheFeedID`.

**Cost.** Such sources are not shared with peers of 0.4.0. A header of an unknown name whose value differs between users now gives each
user a feed. A page that watches a source both with and without such headers uses the second's version as the first's floor, once.

**Not chosen.** A list of the headers that do select data fails open for every name that it lacks. Refusing every unknown header stops
programs whose header is the same in all tabs.

**What remains.** What a `fetch` function, a cookie or a credential selects is not in the declaration (`selecting-fetch`). A function has no
identity across tabs, and adding a token is its documented use. Within a page, the first subscription's `parse` still serves all objects
with one id: a function that is declared in every render cannot be told from another.

No fix of that keeps the cost limit. Only its own response shows a tab what its `fetch` or cookie selects, and one such request per page load gives a version more than 8.
The function's text is equal for two closures and changes with each build. Refusing `fetch` on public sources, or sending them without cookies, stops every program that signs in to its provider that way.
