# again-3: the proxy signed a response with an access token as a member's name

**Found by** the tester of the follow-up fixes (a model). It was a regression of sign-3.

**Cause.** `token` named a credential only in a header, so the value of `access_token` got the exception for the names of members.

**Fix.** Such a value is a credential, unless its name also has a word of data, as `token_address` has.

**Test.** `TestTokenAsTheNameOfAMemberIsWithheld`.
