# priority
