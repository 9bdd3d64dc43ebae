package provider

import "strconv"

// GetCapKey returns text that is equal for the sources that share a MaxRequestsPerMinute, as getCapKey
// in js/src/request-cap.ts does. It has the chain, because all chains have the same default keys.
func (s *Source) GetCapKey() string {
	if s.MaxRequestsPerMinute == 0 {
		return s.Key
	}
	var chainID uint64
	if format, isEthereum := s.format.(*ethereumFormat); isEthereum {
		chainID = format.chainID
	}
	return s.Key + " " + strconv.FormatUint(chainID, 10) + " " + strconv.FormatUint(uint64(s.MaxRequestsPerMinute*1e9), 10)
}
