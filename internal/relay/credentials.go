package relay

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"
)

// credentialLifetime is the time in which a credential can start allocations.
const credentialLifetime = 10 * time.Minute

// iceServer is an RTCIceServer.
type iceServer struct {
	URLs       []string `json:"urls"`
	Username   string   `json:"username,omitempty"`
	Credential string   `json:"credential,omitempty"`
}

// ServeHTTP returns the value of the option iceServers.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	host := cmp.Or(s.options.Host, (&url.URL{Host: request.Host}).Hostname())
	address := net.JoinHostPort(host, strconv.Itoa(s.port))
	servers := []iceServer{{URLs: []string{"stun:" + address}}}
	if s.options.PublicAddress.IsValid() {
		urls := []string{"turn:" + address + "?transport=udp", "turn:" + address + "?transport=tcp"}
		if s.tlsPort != 0 {
			urls = append(urls, "turns:"+net.JoinHostPort(host, strconv.Itoa(s.tlsPort))+"?transport=tcp")
		}
		username := strconv.FormatInt(time.Now().Add(credentialLifetime).Unix(), 10)
		servers = append(servers, iceServer{URLs: urls, Username: username, Credential: s.computePassword(username)})
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(servers) // It fails only if the client has left.
}

func (s *Server) computePassword(username string) string {
	mac := hmac.New(sha256.New, s.secret[:])
	mac.Write([]byte(username))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// findKey is a turn.AuthHandler. The username is the expiry, which does not end an allocation: a browser refreshes that with its first credential.
func (s *Server) findKey(request *turn.RequestAttributes) (userID string, key []byte, isValid bool) {
	expiry, err := strconv.ParseInt(request.Username, 10, 64)
	if err != nil || (request.Method == stun.MethodAllocate && time.Now().Unix() > expiry) {
		return "", nil, false
	}
	return request.Username, turn.GenerateAuthKey(request.Username, realm, s.computePassword(request.Username)), true
}
