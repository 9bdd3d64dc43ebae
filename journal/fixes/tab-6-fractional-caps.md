# tab-6, and the cap's part of tab-5: a cap that is no integer refused nothing

**Found by** the browser tester (a model).

**How it showed.** With `maxRequestsPerMinute: 6.5`, a page that was frozen and resumed every 10 s sent 30 requests in a minute. Under the
cap 1,000 / 150,000 an open stream in `direct` mode went on without limit.

**Cause.** The page refused a request of the mesh only under an integer cap, because the Worker's extra tokens have another phase than its
own. A stream's versions and a poll's second request used the same function, although no Worker counts for them.

**Fix.** The page refuses the mesh's request once the last minute has the cap, rounded up. A second request needs a token, and a
stream's version without one ends the connection.

**Test.** `js/test/request-cap.test.ts`: "new Workers together get no more than a cap", and "throws when a fractional cap has no token".

**Cost.** Under a fractional cap, the check of a block can wait for the next token, as it did under an integer one.

**Not chosen.** Lending the Worker the page's next extra token allows two beyond the whole part in one minute.
