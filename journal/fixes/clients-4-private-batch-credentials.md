# clients-4: private batched feeds were requested with another feed's credentials

**Found by** the clients tester (a model).

**How it showed.** A Go program watched two accounts of a private, batched source, each with its own `Authorization` header. One request named both, with the first one's token.

**Cause.** A tab's own groups were formed by the descriptor, which has no header or secret, and the driver sent a group's request with any one of its feeds' declarations.

**Fix.** The native driver gives each combination of URL, headers, secrets and `Fetch` a number, and the core groups only private feeds with the same number.
A second subscription to one private feed with another URL, other headers or other secrets is now an error. It used to show the first one's data.

**Options.** A hash of the credentials in the feed's id would have covered both, but each new token would lose the stored version floor.
Go cannot compare functions, and `reflect` gives all closures of one literal the same pointer, so the func value's own pointer is compared.
Two evaluations of a method value such as `client.Do` differ by that test. That only splits a batch, so it is not made an error for a second subscription, which still shares the first one's `Fetch`.

**Test.** `TestPrivateFeedsAreRequestedOnlyWithTheirOwnCredentials`.

**Cost.** Private feeds that each get a new `Fetch` value are not batched together.
