# as_of in whole seconds made marks up to 1 s late

Id: clients-2. Found by the clients tester (a model).

The upper bound on the provider's clock took `as_of` as exact. Requests keep one phase, so later samples did not reveal the fraction.

Until some `as_of` has a fraction, the time of the next version is converted by 1 s more. A lease from `as_of` itself is unchanged, because there the rounding cancels, so oracles lose nothing.
The rule reads the values and not the declared format, since providers also write whole seconds as milliseconds or RFC 3339.

Tests: `TestAsOfInWholeSecondsMakesNoMarkLate`, and a shared case. Fifteen expectations of the shared table, whose `as_of` happen to be whole seconds, became up to 1 s shorter.
Cost: up to 1 s of the 5 s in which the next version must arrive.
