package provider

// IsUnauthorizedStatus reports whether an HTTP status refuses the caller's credentials, account or location.
func IsUnauthorizedStatus(status int) bool { return (status >= 401 && status <= 403) || status == 451 }
