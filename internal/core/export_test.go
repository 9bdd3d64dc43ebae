package core

const (
	MaxRelayBytes   = maxRelayBytes
	RelayEntryBytes = relayEntryBytes
)
