# A message's type came from its last fragment

**Found by** the tester of guards against bad input (a model), as a lead.

**Cause.** A relay starts to pass a large update on by the type in its first fragment, and releases the end once the handler has accepted the whole. The handler was chosen by the type in the
fragment that arrived last. A sender could so have the bytes checked as one kind of message and forwarded as another, for which the relay's children would distrust it.

**Fix.** A fragment whose type differs from that of the first to arrive is dropped.

**Test.** `TestFragmentWithAnotherTypeCompletesNoMessage`.
