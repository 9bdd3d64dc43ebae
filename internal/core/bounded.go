package core

// appendBounded appends value to list, and drops the oldest elements beyond limit.
func appendBounded[T any](list []T, value T, limit int) []T {
	return append(list[max(0, len(list)-limit+1):], value)
}
